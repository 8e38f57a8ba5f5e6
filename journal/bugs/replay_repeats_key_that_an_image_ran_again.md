# A replay repeats a keyed write that an old image has run again

**Found by** reading, and then staged with processes.

**How it shows.** A node runs a keyed insert, which reaches one peer. That peer stops, and the node boots from an older image. Once the peer is retired, a seal leaves the insert out, and the node runs the retry. The peer returns with the first run stranded, and a plain replay adds a second row. If both runs change the same rows, the replay skips the first.

**Cause.** A seal ends the [doubt after a boot](../key-memory.md), since no first run can arrive any more. But a replay can bring it, and neither the list of stranded writes nor the replay keeps the key.

**Options.** Letting a retirement turn the doubt into a loss would cover this history, but not one in which the node's real disk returns with the write. Asking the node for each key's hash cannot be answered once it has dropped that reply or lost that disk too. It also leaves a retry that comes after the replay, unless the node saves each hash first, and a second rollback undoes that.

**Fix.** A stranded write's member has started again since that write's run only if the disk was an image: any other start depends on the write, and would have brought it. The one exception is the disk that lists the write and has kept its key, which a first draft overlooked. So the list keeps each run's member and start, and which writes had no key. A replay without force skips the others if that member has started again, and says that a retry may have run them. That holds whether the retry comes before the replay or after it, and needs no message. The fleet state keeps the last start of a member that has moved or that a seal has dropped.

The price is that such a write needs force even if no retry ever comes. A list that 0.5.0 or earlier kept names no members, and is replayed as before.

**Test.** `no_replay_repeats_a_keyed_write_that_an_old_image_has_run_again`. It also replays a write with no key, and a keyed one of a node that was never rolled back.
