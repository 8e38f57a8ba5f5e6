# Compacting a cold file stopped all writes

**Found by** an independent test, run by a model.

**How it showed.** On a lone node whose file exceeded its memory, with reads of 1 ms, no write was answered for over 75 s.

**Cause.** The journal compares each new page with the old one, and faulted those in one at a time, inside the commit. Stills did the same when they set pages aside, and so did the search for the pages that differ.

**Fix.** All three ask the disk for their pages a lot at a time. That was not enough: writes still waited for over 75 s, and the writer's stack showed it in the checkpoint. A page is half a block, so the kernel read each block before it wrote to it. Checkpoints of a cold file now ask ahead too, which only the independent test's script shows.

**Test.** `a_packed_copy_takes_the_place_of_a_cold_file_without_waiting_for_each_old_page` in `crates/store/tests/store/cold.rs`. It waited 13,649 times for 13,667 pages.
