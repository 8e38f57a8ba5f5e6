# A replay did not wait for an absent member with the same name

**Found by** an independent test, run by a model.

**How it showed.** A retired machine returned while its replacement, which had the same name, was down. A plain replay overwrote the replacement's later edit.

**Cause.** A rebuilt node does not wait for the member that it was before, and it took every member with its name for that.

**Fix.** Such a member must have been replaced, and have this node's key and address. The refusal gives the id of any other replaced disk.

**Considered.** The key alone. A copy of the directory that runs elsewhere under the same name has that too.

**Cost.** A plain replay now also needs these to be retired: a wiped disk that the node had before, and its earlier member if that had another address or never named its key. A test in `damage::salvage` has such a wiped disk, and now retires it. Our first guess, that a key had not arrived there, was wrong.

**Test.** `replays::a_replay_is_refused_while_another_machine_with_this_nodes_name_is_down`.
