# Closing a file keeps what would mend it

**In short.** The patches go only after the WAL has been verified, copied and synced. Each step takes the value that the one before it gives, in `file/src/durable/settling.rs`.

## The problem

One flipped bit in the WAL cost a kill nothing, and cost [a scrub](bugs/scrub_of_wal_ruins_the_file.md) or [a checkpoint](bugs/checkpoint_journals_a_flipped_bit.md) the whole file. Closing took the absence of a flag for proof that the file was sound.

## Options

| Option | Verdict |
|---|---|
| Have the scrub set the flag | Needed, for damage in the file itself. But a stop may be the first to meet a bit in the WAL |
| Have any read of a still set it | A flipped bit in a backup's scratch file would restart the node |
| Journal the WAL's last frames at a stop, as a checkpoint does | After a snapshot that writes the whole file once more, perhaps on a full disk |
| Verify, remove the patches, and then copy | Gives a full disk the patches' room first. But a failed copy has nothing to fall back on |
| **Verify, copy what fits, sync, remove, and copy any rest** | Chosen |

SQLite's checkpoint goes by the WAL's index, which has no checksums. So after a full copy, each page of the WAL must also have its latest checksum in the file.

## The test

A sweep flips each changed value, a header and an unchanged byte of each frame, or fails a sync of either file. It does so between the steps of commits, scrubs, checkpoints and a stop, for a lone node and for a member. The files must then give back at least what a kill at that moment would have left. It found [one more bug](bugs/lone_node_copies_a_bit_that_flipped_after_its_check.md). It flips no bit in the middle of a step.

## The cost

A stop hashes the WAL twice, with SQLite's checksum and with ours. A checkpoint hashes a page with several new frames before it journals it, and no longer as it copies it. A start after a crash writes again each page that the patches name, without waiting for the disk. On XFS, pages go through `pwrite`, as on Btrfs. None of these has been timed.
