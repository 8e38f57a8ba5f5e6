# A starting node and a running one waited for each other's snapshot

**Found by** the simulator, in seed 909831, and then staged by a model on five real processes.

**How it showed.** Two nodes missed a seal while they were cut off. Both sides wrote more than their logs keep, and the side with the seal restarted. Its nodes never answered again,
and the other two never got their rows.

**Cause.** A node refuses the whole image of a donor that has missed a seal, since that may lack deletes. It can take such a donor's changes, but only a running node asked for those.
And since [the fix for old images](newcomer_lets_in_restored_nodes_and_copies_diverge.md), a running node asks no starting one for a snapshot.

**Fix.** A member that is offered the whole image of such a donor asks it for its changes, also while it starts. At first a copied directory did so too, but an independent test, run by a model,
showed that the stale donor could then cast it out. So a copy waits for a donor with the seal, as before.

**What was set aside.** Letting the running node ask the starting one again. That one may be an old image, and its snapshot would bring its branch along.

**Cost.** One more question to that donor.

**Tests.** `a_starting_node_takes_the_changes_of_peers_that_missed_a_seal_and_wrote_past_their_logs` on real processes, and `a_starting_node_and_a_running_one_do_not_wait_for_each_others_snapshot` in the simulator. Both fail without the fix.
The first staging had one node write alone, but a log keeps every write that no peer holds. The second cut the fleet at random moments, and met no missed seal.
