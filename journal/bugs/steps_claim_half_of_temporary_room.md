# Short files claimed half of the room for temporary files

**Found by** an independent test, run by a model.

**How it showed.** With a budget of 256 MiB, 220 prompt subscribers got 12 steps of 33 KB each. Results of 170 MB then got `overloaded`, though 587 MiB of the disk was free.

**Cause.** Each file claims room in steps of 1 MiB. Since [an earlier fix](stalled_listeners_pin_steps.md), kept steps go to files, so 293 files held 10 MiB and claimed 293 MiB.

**Fix.** Once a file is finished, only its real size counts against the disk. Its whole claim still counts against the limit of 16 GiB, which bounds the number of mapped files. Steps stop going to files at the same point as before.

**Cost.** Two atomic operations for each file.

**Test.** `short_finished_files_take_only_their_size_of_the_disks_room`.
