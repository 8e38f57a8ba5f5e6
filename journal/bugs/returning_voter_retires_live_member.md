# A voter that returned from a partition retired a running member

**Found by** an independent test of membership and voting, run by a model.

**How it showed.** A member was replaced by an empty mount point, came back within its grace and was admitted again. A voter that was cut
off meanwhile had it retired within two seconds of the heal. Between 49 and 440 confirmed writes were stranded.

**Cause.** The voter took its own isolation for the member's silence, saw the grace run out, and kept proposing the retirement. The request
that was waiting at the heal passed, since nothing asked whether the member was still replaced.

**Fix.** Three rules, each of which covers a gap in the others:

- A node times every silence afresh while it sees no majority of the voters.
- A decree that retires or unseats a member for its silence follows a *roll call*. The proposer asks for the member through the voters and
  other peers, and needs 2.5 s in which a majority of the voters answers and the member does not. The question is that of a wait for an empty
  token, so nodes of the release before pass it on.
- An automatic retirement is stale in any slot before which the member is not replaced.

We considered judging by a node's staleness instead, which already proves contact with a majority. It is unknown after force until the last
lost voter is retired, which is just when new voters must be seated.

**Cost.** An automatic retirement or unseating comes 2.5 s later. A grace begins again on a node that loses its majority. Voters of the
release before keep the fault until they are upgraded.

**Test.** `silence::a_voter_that_returns_from_a_partition_retires_nobody_who_has_come_back_meanwhile`, in the simulator's suite. It fails without the fix.
