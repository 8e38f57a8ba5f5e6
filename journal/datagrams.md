# Datagrams beside TCP

**In short.** In TCP, one lost packet holds up all later writes for a round trip. With 1% loss, that made the slowest writes 70 to 130 ms late. Sending them by UDP cut that to about 22. TCP remains for large data, and for networks that block UDP. The rules for loss and congestion below have [since been replaced](lossy-or-full.md).

## The problem

With 1% of packets lost between regions, a write's p99 excess over the network's delay was 170 to 220 ms. A lost packet holds up its
whole stream for a round trip, and a busy origin's stream is almost always waiting for one. A bare probe with datagrams needed 17 to 19.

The limits for one packet: 28 bytes of IPv4 and UDP and a tag of 16 cannot be avoided. Nor can one wake-up and two system calls for each
batch that a node receives, 250 times a second.

## The choice, on real links

[The runs](past-runs.md#real-links) had 33 machines, and the same [three planes](three-planes.md) over every transport, at
commit 462ebc7. Excess is in ms and includes the driver's round trip of about 2. Each cell has three runs; † marks one with a bulk edit.

| Transport | Clean p99 | 1% loss: p50 | p99 | p99.9 | Engine's wake-ups a second |
|---|---|---|---|---|---|
| TCP with BBR, one connection | 24, 28, 29† | 11.3 | 68, 130, 133 | 173 to 218 | 600 |
| TCP with BBR, frames spread over eight | | 10.9 | 34, 37, 37 | 105 to 143 | 590 |
| TCP with CUBIC, over eight | | 10.9 | 41, 50†, 56 | 78 to 381 | |
| Datagrams | 19, 22, 41†, with one link capped | 10.1 | 21, 22†, 23 | 28, 32, 61† | 500 |

Datagrams won. The best TCP that we could build ([`experiments/striped-tcp`](../experiments/striped-tcp)) comes within 15 ms at p99, but
not at p99.9, and needs eight sockets for each pair. The fallback keeps one connection. CPU was 53 to 55 µs a row with datagrams and 54
to 62 with TCP. We did not run origins as thin as those of 900 nodes, where one connection should do better than here.

QUIC was [ruled out earlier](transport.md) for its receiver's CPU. We did not measure its unreliable datagrams, which are also acknowledged.

## The design

- **A session rides on the live connection.** Its key goes inside the Noise handshake, and it ends with the connection. So there is no
  second handshake to make safe, a killed peer is noticed by its reset, and the fallback is already open. The price is a socket for each
  peer, and four round trips until the first datagram; frames take TCP from the second.
- **What the window refuses goes by TCP.** Backing off then never means dropping, and a burst gets TCP's pacing. So the window never
  needs to grow past its first 128 KiB.
- **Loss below an eighth is not congestion.** Otherwise a link that loses 5% would be pushed onto TCP, which does worst there.
- **Reports are rare**: one for each 32 KiB, or each 3 s. With one for each second, an origin that writes once a second would double its packets.
- **21 bytes a packet.** Only 19 bits of the number are sent. The envelope's fleet and member, about 19 bytes, are sent once in the
  handshake, which saves a spare entry about 5 bytes a row (computed). That prefix is fixed for a session: if it could change, an overtaken
  datagram would be given to the wrong member.
- **A frame may take four datagrams.** About 4% of transactions exceed one, which is enough to set the p99 if they take TCP.
- **Two sockets share the port**, and a three-step kernel filter sorts datagrams by one bit. Those from other regions can then lie unread
  until an entry's next batch, as its TCP sockets do. We did not measure this apart.
- **Each node proves its own key** (Noise XX in place of NN, with no further round trip). Nothing is refused by key yet: the listener keeps
  each connection's key, and shutting a member out still needs that key in the ledger.

## Commits that wake nobody

A node's engine was woken once for a batch and again when the writer had committed it, though it seldom has anything to do then. That news
now waits for the next wake-up, unless a strict write, a wait, a gap, a decree or the node's own write depends on it.

| Median node of the large region, on three sets of machines | Engine's wake-ups a second | Engine's CPU, µs a row |
|---|---|---|
| Every commit wakes it | 814, 937, 723 | 14.3, 12.5, 12.9 |
| News waits | 544, 483, 502 | 11.3, 11.1, 12.1 |

Excess did not change. The limit is 250 wake-ups. We think that the rest are second datagrams of a batch, the node's own writes, and
summaries over TCP. The engine's profile is flat, with no function above 3% of it. The writer takes three times as much.

## Where the milliseconds go

The median excess is 10.1 to 10.7 ms on clean links, and the probe's 5.7 to 7.6. The first two rows are measured, and the others inferred.

| Step | ms | Limit |
|---|---|---|
| The driver's way to the origin, and its query of the reader | 2.0 to 2.4 | Not part of the excess |
| The origin's SQL and sync: an acknowledgement less a read | 1.5 to 1.9 | One sync, under 1 |
| Waiting for the entry's tick of 4 ms | 2 | 0, at more CPU |
| Up to two hops inside regions, through the tunnel | 1 to 2 | 0.5 on the modelled network |
| The reader's sync and commit | 1.5 to 2 | One sync |
| The driver asks once a millisecond | 0.5 | Not part of the excess |

At p99 a plain read already takes 7 ms on these machines and an acknowledgement 13, and the probe has 13 to 23.

## What went wrong

- **Datagrams let TCP go cold.** A bulk edit took 429 to 777 ms, against 418 to 656 before, because live traffic no longer opened the
  connection's window. Sending one copy of it in datagrams brought that to 291 to 327. Under 1% loss it is still 447 to 796.
- **5% loss is not solved.** The p99 was 66, 250 and 477 ms (98, 234 and 458 at an earlier commit), where the probe has 25. Few frames took
  TCP, so the window is not the cause. We infer that a transaction lost on all three planes holds its origin's later ones until a pull gets
  through on a cold, lossy connection.
- **A block that begins while sessions are open costs seconds, once.** Each hop finds out for itself, after three waits. With 1% loss as well,
  the first writes after the block missed the driver's 3 s for getting ready, and three runs had to be made again.
- **Kept connections were closed as silent**, after four minutes. Being named again in the list of kept peers restarted the sender's idle
  timer, but not the receiver's. Only the long-lived fleets of these runs showed it.
- **Skipping the last empty look at the sockets** would save a system call, and made a frame that had arrived invisible to the next read. A test caught it.

## To try next

[The next entry](mending.md) took up the first three.

1. Send pulls and their answers in datagrams, or send each datagram twice on a thin path whose reports show 2 to 12% loss.
2. Send a bulk edit's missing parts again, or add parity.
3. Pace bursts. A window's worth leaves at once, to every peer, and nothing limits the sum over peers but the socket's buffer.
4. Treat one path's block as a reason to probe all the others.
