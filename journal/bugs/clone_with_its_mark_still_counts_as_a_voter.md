# A clone with its machine's memory counted as a voter

**Found by** an independent test, run by a model. It is fixed at a new address, and a limit at the same one.

**How it shows.** Three voters of seven and another node are cut off, and miss a strict delete. That node boots, and rightly waits. An older clone of a fourth voter then starts on its side, at a new address, with a copy of the original's `/dev/shm`.
The booted node serves the deleted row, with no warning. A clone of the disk alone [does not count](booted_voter_counts_a_stale_clone.md).

**Cause.** A mark that fits is taken as proof that a disk is its member's latest. So the clone starts as its member, and the booted node has heard four voters of seven.

**Fix.** A voter that has changed its address [counts only once most voters have been in touch with it](../one-more-voter.md#voters-that-have-moved), or on an operator's word. It still answers its own clients, since a process that restarts while it is cut off must.

If the clone keeps its original's address, no fix is possible. The second history is then that the fourth voter's machine was paused at the moment of the copy, and has resumed. Every disk, memory and address on the small side is the same, and four voters of seven must serve.

**A failed attempt.** For a clone at a new address, we counted no voter that has moved since the last seal, neither after a boot nor for staleness. The booted node then waited, as it should.
But the test of the remedy failed. A peer cannot tell a voter that an operator has vouched for from a clone with a mark, and no seal passes while a voter is missing. So after an ordinary power cut, `--trust-disk` on the moved voter no longer let the rest serve. We undid it.

**Test.** The simulator's `doubles::stale_peers::a_clone_with_its_mark_at_a_new_address_counts_neither_after_a_boot_nor_for_staleness`.
