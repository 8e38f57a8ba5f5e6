# A node that came back as a new member ran a keyed write again

**Found by** an independent test, run by a model.

**How it showed.** A node confirmed a strict keyed write. It went back to a copy, a backup, or an image from before a move, and got the write from its peers. The retry then ran again.

**Cause.** Keys were regained by member id, and each of those disks starts as a new member. A client knows only the node.

**Fix.** From format 5 on, the fleet's list names a key's node by a hash of its name. A member's first start takes over what the list has under its name. That step is the note of the start's log record,
so recovery repeats it. A late write of a replaced member with the same name brings its key too.

**Cost.** A first start reads the whole list. Nodes that share a name refuse each other's earlier keys.

**Still open.** A new member does not know keys that have left the list, or that were used before format 5. Refusing unknown keys there would stop keyed writes on every replaced disk of a busy fleet.

**Test.** `retries::a_node_that_comes_back_as_a_new_member_runs_none_of_its_keys_again`. `known_issue_a_new_member_runs_a_key_again_that_has_left_the_list` shows what is open.
