# A replay repeats a keyed write that an old image has run again

**Found by** reading, and then staged with processes. It is **open**.

**How it shows.** A node runs a keyed insert, which reaches one peer. That peer stops, and the node boots from an older image. Once the peer is retired, a seal leaves the insert out, and the node runs the retry. The peer returns with the first run stranded, and a plain replay adds a second row. If both runs change the same rows, the replay skips the first.

**Cause.** A seal ends the [doubt after a boot](../key-memory.md), since no first run can arrive any more. But a replay can bring it, and neither the list of stranded writes nor the replay keeps the key.

**Options.** Letting a retirement turn the doubt into a loss would cover this history, but not one in which the node's real disk returns with the write. A full fix keeps each key's hash and node in the list and in the replay, and has that node take part in the replay's claim. Neither is built.

**Test.** `known_issue_a_replay_repeats_a_keyed_write_that_an_old_image_has_run_again`.
