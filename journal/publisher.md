# The log's sync leaves the writer

**In short.** The writer waited for each sync of the log. A busy one now hands its batch to a *publisher* and goes on. Nothing shows or is told before its sync.

## The problem

On a busy disk a sync takes tens of milliseconds, in which the node's only writer did nothing. A probe gained 16 to 44% by overlapping it, even on a quick disk.

## The design

| Part | Choice | Why |
|---|---|---|
| The file | A batch that has ended has all of its frames in the WAL, but for the last one's header | That header makes it a commit, so no reader or recovery finds it. The seal leaves a frame's checksum as it is, so the next batch can chain its frames at once |
| The log | Later records wait in memory, and share the next sync | The files never have two unsynced batches, so the format, the parity and recovery are as they were |
| Who publishes | The writer itself, unless jobs wait or the batch took 1 ms | A hand-over costs two wake-ups, which is much of a calm commit |
| Other work | Waits until the publisher is done | Slow writes, forks and commands then see what they always saw |
| A failure | Discards every later batch, and the directory is opened again | They were built on its pages |

**No flat table of the writer's own.** The probe kept each page's frame in one array that all lanes changed. Here each lane and each waiting batch has a small map, in front of the table of checksums that the file has anyway. A rollback then only drops a map, and two lanes that write one page are caught when the maps are joined.

## What failed

**A waiting batch's last frame still named the page that an earlier WAL had there.** The writer looked for that page in it, the checksum did not match, and the node opened its directory again. The first tests rewrote every page in each WAL, and so missed it. The first storm found it in seconds.
