# The log

## Cheap syncs

Every batch waits for one sync of the log, so that sync is in every acknowledgement and every hop of lag.

A throwaway program made 1,500 writes of 1,000 bytes, each followed by `fdatasync`, three times for each way of growing the
file (ext4 on a virtual disk, a busy machine). The last column is what `/proc/self/io` counted.

| The file grows by | p50, µs | p99, µs | Bytes counted for each sync |
|---|---|---|---|
| Appending | 236 to 267 | 547 to 613 | 5,090 |
| Writing 256 KiB of zeros ahead | 154 to 180 | 361 to 387 | 85,500 to 87,400 |
| `fallocate` ahead | 165 to 174 | 456 to 492 | 5,090 |

The first version wrote zeros, on the usual advice that an overwrite changes no metadata. It is a little quicker at p99, but
the kernel keeps a large write in large folios, and counts a whole folio as written each time one byte of it changes. We had
not guessed that, and the baseline's figure for disk writes includes it. We did not check how much of it reached the device.
The log then used `fallocate`, 1 MiB at a time. It has since [gone back to zeros](writer.md#a-commit), in small writes.

## Torn or damaged

With group commit, a power cut may save any subset of the last batch's blocks, so a good record can follow a bad one. "Stop at
the first bad record" handles that, but would also cut acknowledged records after a flipped bit. "A good record after a bad one
means damage" would refuse to start after an ordinary power cut. So each record says how far the file had been synced when it was
written. A gap below that offset is damage, and one above it is a torn write. Damage inside the very last batch still looks
torn, but the SQLite file records how far it has applied the log, and recovery catches a log that ends earlier.

After a failed `fsync` Linux marks the pages clean and keeps them, so they read back well and are not on disk. The writer cuts the
failed batch off and syncs again. Only if that works does it tell clients that nothing was written. Opening the log rewrites its
last batch before syncing.

## The index

| Option | Memory for 1 GiB of 300-byte records | A pull |
|---|---|---|
| An offset for each record, by origin and segment | 14 MB | Reads only what it sends |
| A mark for each origin in each MiB | Up to 14 MB with 900 origins | Scans up to 1 MiB too much |
| Back pointers in the records, and every 32nd in memory | Under 2 MB | Walks each origin backwards, then merges |

These are estimates. We took the first, as the simplest. The log is a quarter of the data file, so 4M rows need about 4 MB.

## Telling a copy from the original

A restored backup must not take its member's place, since it lacks what the member has shown and voted. Inode numbers and birth
times catch `cp -a` to a new place, but not `cp -a backup/. dir/`, which writes into the existing files. Change times would catch
that, and also every `chown -R`, which some orchestrators run at each mount. So the identity file records its own inode and birth
time, and is replaced at each start, stop and trimming of the log. A backup taken before the last of those carries a record that no
longer fits the file that it was poured into.
