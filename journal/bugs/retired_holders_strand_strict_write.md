# The retired holders of a strict write stranded it

**Found by** an independent test of membership and voting, run by a model.

**How it showed.** A cut-off region confirmed a strict write and lost its author. The operator retired the two holders without force. When they came
back they took a snapshot, and no node had the row, although its author was still a member.

**Cause.** Peers ignored a retired node's summary, and an outcast's summary named nothing.

**Fix.** Peers pull from a retired node until the next seal, if its decrees are theirs. Its own writes are frozen, so only other members' get in. An outcast
names the running origins of other members that it holds, and waits for as long as the donors' images keep getting nearer to them.

That was not enough when the author is one of the two that were retired, since its writes are then frozen too. So while two others that ran with it are still
silent, a retired disk keeps its tables and joins as [a copy would](copied_holders_strand_strict_write.md), unless a seal has left something of it out. At first one silent
member was enough. Whether a node that returned at once kept its plain writes then hung on a race with its peers' reports.

**Tests.** `holders::a_strict_write_survives_its_author_when_its_holders_were_retired` and `…_on_one_retired_disk_while_its_third_holder_is_missing`, in the
simulator's suite. Both fail without the fix.
