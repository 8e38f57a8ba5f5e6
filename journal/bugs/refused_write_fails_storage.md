# A write that was refused for room failed the node's storage

**Found by** a test that failed now and then, `a_peers_small_change_to_many_pages_waits_for_room_while_other_writes_go_on`.

**How it showed.** With 30 MiB free, a client's wide update got "disk I/O error" in place of 413, and the node opened its directory again.

**Cause.** SQLite writes each record of its rollback journal in three parts. When a later part found no room, the first stayed. The batch's commit put its next record in the same place, and our journal took that for a rewrite.
It showed only if the statement was quick enough to stay on the writer.

**Fix.** After a write that found no room, the journal lets the next one begin earlier. The commit then filled the disk, since it still writes the pages that a failed statement had changed.
Those are now measured like a successful one's, and the batch is done again without them if they do not fit.

**Tests.** `a_write_with_no_room_to_keep_its_old_pages_is_refused_and_the_next_is_taken` and `a_batch_leaves_out_the_pages_of_a_refused_write_if_they_do_not_fit` call the store on a small disk, with no time slice. `wide_updates_with_no_room_are_refused_on_the_writer_or_off_it_and_the_next_write_is_taken` runs a node.

**A wrong test.** The first test once waited in vain for its refusals, on a busy machine. Its update could just fit, and a failing insert then ended the transaction. We guessed that a write needs no room once it leaves the writer. But of four tries that we slowed on purpose, three were still refused.
