# A disk of 3,000 operations a second

**In short.** Every 30 s Linux writes out all of a file's changed pages, and on a slow disk each commit then waits behind them. Linux holds such background writes back when it sees reads suffer. So a node whose syncs are slow now makes small reads on purpose. Acknowledgements fell from 94 ms at p99 to about 32, where the target is 25.

## The problem

Linux writes all of a file's dirty pages once the file has been dirty for 30 s. At 6,000 rows a second that is 30,000 operations, or ten seconds of such a disk.
[Earlier tries](writer.md#the-capped-disk-still-missed-by-default) found no call that postpones or paces this. They ran on disks whose cap seemed to be refilled ten times a second,
where only staying under the cap can help. One of them was the read that is described here.

This time the disk was ext4 on a loop device, over a FUSE file that serves one request at a time at an even rate. The kernel's pass was imitated with
`sync_file_range` on every file each 30 s, since the machine's setting was not ours to change.

## What a sync waits for

A probe overwrote 8 KB and synced it every 2 ms, beside the writeback of 12,000 scattered blocks. One run each, in ms.

| The probe | p50 | p99 |
|---|---|---|
| As the log does | 30 | 62 |
| With `O_DIRECT` | 30 | 46 |
| **With a direct read every 50 ms** | **2.9** | **14** |
| With both | 7.2 | 24 |
| Appending, so that ext4's journal must commit | 62 | 90 |
| Appending, with the read | 7.5 | 31 |

The kernel's writeback throttle keeps some dozens of background writes queued, and a sync waits behind them twice: for its write, and for its flush. The throttle halves
that queue whenever reads take over 2 ms, and a node that has its file cached never reads. So while syncs are slow, [a thread](../crates/log/src/brake.rs) now reads.

We had expected `O_DIRECT`, which the throttle lets pass, and a real-time I/O priority under `mq-deadline`. Neither gains much, since the queue is in the device.

Our first such disk was `qemu-storage-daemon`'s FUSE export. With several requests in flight it stored blocks in the wrong places, which looked like a bug of ours for ten minutes.
Compare a file with its source, past the cache, before you trust a rig.

## A data directory

`drive` took 6,000 rows a second on 4M rows, and 100 writes of its own, for 56 s. Each ran once, on a busy machine.

| | Acknowledged p50, ms | p99 | Longest |
|---|---|---|---|
| No reads | 1.3 | 94 | 228 |
| Another program reads every 20 ms | 3.4 | 37 | 78 |

So an evenly capped disk never stalled for seconds, and the target of 25 ms is still missed. **The node's own thread has not been timed on a quiet machine.** Its one run, by
[`experiments/writer/capped`](../experiments/writer/README.md), came while the host took over half of the cores, and the disk's server starved too: p99 was 964 ms with it, and without it the node refused writes as overloaded.

The throttle must be on for this to work, and aims at 75 ms on a disk that calls itself rotational, as some virtual ones do. So the unit keeps its setting, which also halves the writes.

The throttle also takes a few tenths of a second to close.

## The node's own thread, on a quiet machine

`experiments/writer/capped` ran three times for 50 s, on four cores of its own. Acknowledgements took 1.0 to 1.5 ms at the median, **32, 34 and 31 at p99**, and 148 to 178 at worst.

We sampled what the writer waited for. We had blamed ext4's journal, which hardly showed. The long waits were the log's own writes, held by the writeback throttle (`rq_qos_wait`) that the reads had closed.
There were 9 to 14 in each writeback, for 0.3 to 0.4 s in all. That is about as often as the log writes 512 KiB of zeros ahead, so those are the likely cause.
The next thing to try is to fill the next segment with zeros on another thread.

## Sending the log early

The writer later began to [send a batch to the disk early](own-writes.md#a-lone-client), with `sync_file_range`. On this disk that call then had most of the long waits in the throttle, probably since it counts as a background write.
So the writer leaves it out for 3 s after a slow sync.

The two ran side by side on a very busy machine, so these figures cannot be compared with those above. At p99, acknowledgements took 128, 75 and 88 ms before, and 111, **86** and 51 after. The longest took 289, 216 and 239 before, and 203, 188 and 111 after.
