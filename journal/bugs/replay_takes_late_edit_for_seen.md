# A replay took an edit for seen that had reached its node only after the write

**Found by** reading, and by an independent test, run by a model.

**How it showed.** A cut-off node updated a row, and only then got the fleet's edit of it, from another cut-off node. Both were retired. A replay without force overwrote that edit. So did the replay of a retired node that came back on a copy of its directory, since a copy catches up before it is expelled.

**Cause.** The note of what the node held was taken at the stranding, and not at the write. It also described the node that listed the write, which need not have made it.

**Fix.** Each write now has [its own proofs](replay_overwrites_edits_it_has_not_seen.md) of what its author held.

**Test.** `a_replay_skips_a_row_whose_edit_reached_its_node_only_after_the_write`.
