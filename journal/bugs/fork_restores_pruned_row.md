# A peer's private copy brought back a deleted row

**Found by** an independent check, run by a model. No release had it.

**How it showed.** A large write timed out after its [preview](../previews.md) had left. Within 45 s, two writes of a node that had been cut off arrived and lost, the fleet pruned, and the
first origin made another large write. One peer then showed the older edit, and the deleted row.

**Cause.** That peer used the abandoned preview's fork for the new write. It took the rows on which the two differ from the live file, and then let the fork follow the log. So those rows met
writes that they had had already. That is harmless only while they keep their versions and tombstones, and the live file had pruned them. By reading, a node's own large write had a
narrower gap of the same kind, between a seal and the last report that lets the node prune.

**Fix.** While such a fork lives, its node prunes no further than it could have when the fork was made.

**Considered.** Giving the fork up once the file has pruned. Seals come every few seconds, so many large writes would lose their forks, and a node's own would then hold the writer.

**Cost.** An abandoned preview puts off its peers' pruning for 45 s.

**Test.** `writes_that_lost_stay_lost_if_the_fleet_prunes_while_a_preview_waits` in `crates/disk/tests/disk/previews.rs` shows both wrong rows without the fix. 
`crates/disk/tests/disk/own_pruning.rs` stages the gap of a node's own write, which turned out to have a second guard. Its view keeps the node from pruning past any write that is yet to come, and a tombstone stays until
the time of each insert that has lost to it. The deleted row returns only with both that rule and the fix taken out.
The simulator has no restoring of rows, so it could find neither.
