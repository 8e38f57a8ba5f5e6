# Snapshots and compactions failed on ext3

**Found by** staging a suspicion: that a merge fills a disk which cannot punch holes.

**How it showed.** With `fallocate` made to fail, a node could not install a snapshot: "Operation not supported". On a real disk without extents, `meshrow compact` failed in the same way.

**Cause.** Such a disk has the type number of ext4, so the node wrote to its files through maps. Large work must then allocate the gap that it leaves in the WAL, and those files cannot.

**Fix.** A file without extents is written by system calls, as on Btrfs and ZFS.

**The suspicion itself** did not show in that one run. The file had 269 MB, and 830 MiB were free, which is just what the check for room asks. At least 371 stayed free, and no write was refused. The run ended before an image was installed.
By reading, the install checks for room again before each lot of pages, so it fails rather than fill the disk.

**Test.** `large_work_is_published_on_a_disk_that_cannot_allocate_ahead`.
