# TCP with Noise, not QUIC

New writes have since moved to [datagrams](datagrams.md), whose sessions ride on these connections.

## The problem

A node receives a small batch of changes every few milliseconds, and a relay sends each batch to about 15 peers. The budget is 25 µs of CPU and 90 bytes for each row change, and hundreds of nodes must share one machine in tests. So the fixed cost of one small frame matters more than throughput. Peers must also authenticate from one shared secret, and catch-up must never delay live changes.

## Options

Both were built as a relay's traffic (`experiments/quic`): one sender, 15 receivers, one frame to each every 5 ms, 22,500 frames a run, all checked. Each node is a thread with its own runtime, on loopback with an MTU of 1,500 in an empty network namespace. Bytes are the device's count, so IP headers and acknowledgements are included. Three runs each, on a 32-core virtual machine that was also compiling (load about 12).

| For each frame | Sender CPU, µs | Receiver CPU, µs | Bytes | Packets |
|---|---|---|---|---|
| 200 bytes, TCP + Noise (snow, ring's AES-GCM) | 27.0, 25.7, 30.2 | 36.6, 44.9, 42.4 | 298 | 1.5 |
| 200 bytes, QUIC (quinn 0.11, defaults, one long stream, no framing) | 36.3, 32.9, 36.3 | 68.2, 63.7, 71.8 | 296 | 1.5 |
| 1,200 bytes, TCP + Noise | 29.6, 29.2, 33.2 | 34.5, 36.9, 38.0 | 1,298 | 1.5 |
| 1,200 bytes, QUIC | 34.0, 33.7, 36.0 | 62.8, 63.9, 67.4 | 1,296 | 1.5 |

We chose TCP. QUIC costs about 70% more CPU on the receiver, which is what most nodes are. Our reading, not profiled: its acknowledgements and their timer wake the process, where TCP's stay in the kernel. `strace` counts one `sendto` and one `recvfrom` for each TCP frame. Noise also takes a shared secret directly, where quinn's TLS wants certificates derived from it.

What we gave up: QUIC connects in one round trip and we need two; one socket would serve all peers; and its streams would let a frame pass a lost one. We did not try quinn's acknowledgement-frequency option or its datagrams, and did not compare the two under packet loss.

## Wrong guesses

- **We expected TCP to win on bytes too.** It is a tie: about 98 bytes a frame, of which 20 are ours.
- **Size hardly matters.** A frame six times larger costs the same CPU. The cost is the system call and the wake-up, so the lever is fewer frames, not faster encryption.
- **A connection for each lane was not enough to keep bulk from delaying live frames.** Beside a saturated bulk lane, live p99 was 5.4 ms, because tokio lets a task do 128 socket operations in a row. Bulk tasks now yield after each record, and it is 0.10 to 0.27 ms, with bulk at 9 to 14 Gbit/s.

## Smaller decisions

- **One-way connections.** Two nodes that dial each other at once need no tie-break, and a one-way cut has a plain meaning. The price is a second socket for each pair, and acknowledgements that cannot ride on replies.
- **No buffers in connections.** They borrow one scratch area for each thread. Both ends of a connection together take 7.1 KiB (3,600 connections, kernel memory aside).
- **A stalled connection is dropped after 4 s** (`TCP_USER_TIMEOUT`) and a connect after 2 s. Left alone, TCP doubles its waits, and after a long partition it would take as long again to notice the end.
- **Handshakes past the limit evict the oldest.** If new ones waited instead, 1,024 silent sockets would lock every peer out.

## Reading together

A profile of 72 processes in 36 regions, at 1,200 rows a second, put the engine threads at 43 to 47 s of CPU in a run and the writers at 23 to 26. The engines woke 500,000 times, at about 90 µs each. No function stood out: system calls were half, and the rest was spread over the runtime, the allocator and the protocol, as it is when every wake-up starts with cold caches. So the thing to cut was wake-ups.

A relay has no use for a frame from abroad until its region's next batch is due. Those sockets now sit in a poll set of their own, which the runtime sees only while the engine wants it to. The engine names the time until which it rests, and the host reads everything just before that batch, so it adds no wait of its own.

| One run each, on six shared cores | Engine threads' CPU, s | Their wake-ups | Busiest node, cores |
|---|---|---|---|
| A wake-up for each frame, at both ends | 42.6 | 507,000 | 0.140 |
| Read together, and shaped at the receiver | 31.1 | 289,000 | 0.086 |

- **Not naps.** Letting the whole thread sleep (`experiments/broadcast/relay-naps.patch`) also delays the region's own writes and its batches.
- **Half the wake-ups were the model's.** Shaping in the sender woke a relay once for each of a batch's 59 copies, where a real network takes them in one burst. The receiver now adds a crossing's delay, from the kernel's stamp of arrival, so reading late costs nothing twice. Two records that are read together share the later stamp, which errs on the slow side.
- **Tokio's timer was a source too.** `strace` showed empty wake-ups after every batch: a timer that is put off still fires at its old time. The host uses a timerfd, and receipts go with the next wake-up that happens anyway. We did not measure these two apart.
- **We expected work that grows with the fleet to matter.** With almost no writes, all that a simulated engine does among 900 members takes 0.2% of a core. Only a voter's review of the members stood out, and it now runs every 2 s during a lull.

## Shaping

Delay is added inside the nodes, not by a proxy or by `tc netem`. A proxy doubles the system calls of a 300-node run; netem needs root and a kernel module, which the machine we develop on lacks.

- **Peers are known by name, from the handshake.** A first design listed every node's address in the links file. Names make one file fit any fleet on any machines, and adding a node needs no edit. The price: the first dial to a peer across a cut makes a real connection, though no frame passes.
- **The file is read when needed, not watched.** Polling costs an idle node wake-ups, and inotify allows a user 128 instances by default. Reading it again when the copy is 50 ms old also gives an exact rule for when a cut is in force.
- **Delays use a timerfd.** Tokio's timers round up to the millisecond twice, against a modelled 0.25 ms inside a region. Frames now arrive 0.13 to 0.16 ms later than the model at the median, 0.3 ms at p99, and never early. The caps measure 1,000 and 300 Mbit/s.
- **Loss is a stall of two round trips**, TCP's tail-loss probe. On a busy stream Linux recovers sooner, and on a bulk stream it also slows down, which we leave out. The model has not been checked against real loss. It already shows the cost of an ordered stream: at 1% loss, 200 frames a second and 48 ms one way, p90 is 147 ms later than the model and p99 191 ms, because everything queues behind each lost packet. A second path, not a faster one, is the cure.
- After a shaped cut of 4 to 9 s between regions 112 ms apart, the first frame passes 0.34 to 0.47 s after the heal.

`cargo run --release -p meshrow-net --example measure` repeats the figures other than the comparison with QUIC.
