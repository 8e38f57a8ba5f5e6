# A replay on one node made another skip its later writes

**Found by** an independent test, run by a model.

**How it showed.** One node replayed an insert. Its author also listed a later update and delete of those rows, and a plain replay there skipped both.

**Cause.** A node knew only its own replays from changes of the fleet.

**Fix.** It knows those of other nodes by the hashes of their keys, which the transactions in its log carry.

**Cost and limits.** A joined replay, or one that the log lacks, still counts as a change, since it may hold writes that this node does not know. The later writes then stay listed.

**Tests.** `another_nodes_replay_is_no_rival_of_the_authors_later_writes`.
