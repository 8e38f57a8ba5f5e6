# An idle node stopped with 0, though its peers had been emptied

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** In an idle fleet of three, two nodes were stopped with 0, emptied and started again. While both were fetching their snapshots from the third, it stopped with 0. It had the only copy of every row.

**Cause.** A stopping node owes nothing that a seal covers, if enough of the members have started. It [forgot the summaries](five_of_nine_wiped_in_turn.md) of members whose directories were gone, but still counted them for the seal.

**Fix.** It remembers at which members' addresses another directory has spoken, until those members speak again. The seal says nothing of them.

**Cost.** If fewer than two other members are left of the seal, and no peer with the data is running, the stop waits for a snapshot to arrive, or exits with 1.

**A second fix.** The first went by addresses, so peers that came back empty at new ones still counted, and the third node again exited with 0. No name or address says which member a newcomer was.
So when any directory that is no started member first speaks, every peer stops counting until it speaks again. A peer that was stopped before a newcomer came is thus no copy, even if it is intact.

**A third fix.** All this was forgotten at a restart, after which the seal counted again. It now speaks only for peers that have spoken in this run. So a node that starts alone, and stops again, exits with 1.

A node whose storage had failed went by the seal too. It now counts no peer. That case could not be staged: each attempt exited with 1 already, for the failure itself.

**The last fix.** A node cannot see that a stopped peer's directory was deleted. So status 0 now rests only on peers that answer a question of this very stop, and not on a summary that may have lain in a buffer.
A node that has only the earlier evidence exits with 3, which the systemd unit accepts. Status 1 would have made every shutdown of a fleet look like a failure.

We first let such a node leave as soon as no peer seemed to lack anything. On a loaded machine it then left before a running peer had confirmed, so it waits the usual 3 s.

**Tests.** `stops::a_seal_is_no_proof_for_members_that_have_come_back_empty`, `stops::peers_that_have_come_back_empty_at_other_addresses_are_no_copies`
and `stops::a_node_that_has_heard_no_peer_since_it_started_takes_no_seal_for_proof`, in the simulator's suite, each fail without their fix.
`stops::peers_that_have_stopped_are_no_copies_since_their_directories_may_be_gone` catches the planted bug `stopped-peers-are-copies`.
