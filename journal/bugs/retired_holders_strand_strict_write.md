# The retired holders of a strict write stranded it

**Found by** an independent test of membership and voting, run by a model.

**How it showed.** A cut-off region confirmed a strict write and lost its author. The operator retired the two holders without force. When they came
back they took a snapshot, and no node had the row, although its author was still a member.

**Cause.** Peers ignored a retired node's summary, and an outcast's summary named nothing.

**Fix.** Peers pull from a retired node until the next seal, if its decrees are theirs. Its own writes are frozen, so only other members' get in. An outcast
names the running origins of other members that it holds, and waits for as long as the donors' images keep getting nearer to them.

**What is left.** If the author and one holder are retired, and the other holder never returns, the retired holder strands the write. The
retirement of that last holder takes force.

**Test.** `holders::a_strict_write_survives_its_author_when_its_holders_were_retired`, in the simulator's suite. It fails without the fix.
