# A discard claimed writes that a replay had applied

**Found by** an independent test, run by a model.

**How it showed.** A strict replay got `unconfirmed`, and its delete then spread. `stranded discard` reported that delete as discarded.

**Cause.** Since [strict replays wait for copies](strict_undo_succeeds_without_copies.md), an unconfirmed one keeps its list. So does one that is killed. A discard looked only for the original writes.

**Fix.** A discard looks up the replays' keys. It takes those writes off the list as replayed, and is refused, as when a member has brought the original. It holds the list from that check until its decree has passed, so that no replay comes between. An unconfirmed replay also says if it stopped partway.

Replays by another node that lists the same write needed [a further fix](two_nodes_replay_one_write.md).

**Test.** `replays::a_discard_does_not_claim_what_an_unconfirmed_replay_has_written`.
