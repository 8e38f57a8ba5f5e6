# A node gave up its log's room, and then took no writes

**Found by** a test that failed once, and then by staging.

**How it showed.** Another program filled the log's own disk while the node ran. The node refused writes for good.

**Cause.** The log keeps to a share of the free room, so it shrank as the disk filled, and the other program took what it freed. A log that was short to begin with had nothing to free either.

**Fix.** On such a disk the node holds 12 MiB in `log/reserve`. It gives that up only once a write has failed and cutting the log is not enough. It takes it again when 36 MiB are free.

**Cost.** Those 12 MiB. A program that goes on writing takes them too, and the node then answers only reads until there is room.

**The refusal named the wrong disk.** A write that was too large for the log's disk was first told of the gigabytes on the other. It now hears only of the disk that is short.

**Tests.** `a_node_takes_writes_though_another_program_has_taken_all_that_its_log_gave_up` and `a_write_that_only_the_logs_disk_has_no_room_for_is_told_of_that_disk_alone` fail without the fixes.
`a_log_on_a_small_disk_of_its_own_keeps_to_that_disk` fills the disk under a running node again.
