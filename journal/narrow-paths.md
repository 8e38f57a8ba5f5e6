# Paths that drop large packets

## The problem

A tunnel often carries less than its ends' links do, and a firewall often drops the ICMP that says so. Datagrams were already held to 1,280 bytes, but TCP used the link's full size. So pings and small writes crossed, and the fleet looked well. The first write of over 4,800 bytes then stalled its connection, which was dialled again at the same size, for ever. Its origin's later writes waited behind it, and no newcomer got a snapshot. Independent tests, run by models, showed this with three network namespaces and a router.

## Options

| Option | For | Against |
|---|---|---|
| **Hold every segment to 1,220 bytes, with `TCP_MAXSEG`** | One call. Nothing has to notice anything, so a path may shrink at any moment | More packets on paths that carry more |
| Dial again with small segments after a stall | Full segments on good paths | Each pair of nodes waits 4 s first, and must then remember and forget. Not built |
| The kernel's `tcp_mtu_probing` | The same | It is a setting of the machine, and acts only after timeouts. Not built |

We chose the first. The size is announced as a connection opens, and both the listener and the dialler set it. So a peer of 0.5.0 obeys it too, in both directions. IPv4 could have 20 bytes more, but with one size a segment is as large as the largest datagram in both families.

## The cost

Two transports in one process on four busy cores, in a build at `opt-level = 1`. Each sent 1,000 frames of 1 MiB on the bulk lane, and 300 single frames of each size on the live lane. Old and new ran alternately, three times. Ranges cover all runs.

| Path | | Bulk, MB/s | CPU-seconds for a GiB | 8 KB, median µs | 400 KB, median µs |
|---|---|---|---|---|---|
| Loopback | Before | 1,711–2,138 | 0.95–1.16 | 60–91 | 305–437 |
| | After | 2,250–2,426 | 0.85–0.90 | 64–97 | 284–320 |
| MTU of 1,500 | Before | 1,294–2,078 | 0.99–1.40 | 92–107 | 306–343 |
| | After | 1,990–2,076 | 0.94–1.02 | 83–89 | 306–337 |
| The same, with no segmentation offload | Before | 63–65 | 18–19 | 106–119 | 7,833–8,268 |
| | After | 46–53 | 22–25 | 99–116 | 10,455–11,850 |

We expected loopback to suffer most, and to need an exception. It does not, since the kernel passes many segments as one buffer. Where it cannot, the cost follows the count of packets, which rises by a fifth. On a full link of 1,500 bytes, headers leave 1.1% less for rows. A network of jumbo frames with no offload would lose more, and was not measured.

## Naming a path that carries still less

No size serves every path, so the rest must not be silent. The hard part is the receiver: a joiner sees only connections that open and then say nothing.

| Evidence | Why not |
|---|---|
| A connection times out, and the next dial works | A link that flaps does that, and so does a peer that has stopped reading |
| The kernel's count of acknowledged bytes stops in a long record | Only the sender knows it, and a cut can begin at such a record too |
| Full datagrams go unanswered, and short ones do not | UDP may be blocked, or filtered where TCP is not |

So after a stall the dialler makes a *trial* (`net/src/narrow.rs`). It opens another connection, sends one full segment of empty records, and closes. The handshake has just shown that small packets pass, and a fresh connection has room, so a second stall has one likely cause. The listener sees the same trial fail. Both warn after two failures in a row, and stop at the first success. A node of 0.5.0 reads a trial as a few keep-alives. No traffic depends on the outcome.

A path too narrow even for the handshake gets a warning at the dialler at most, but that peer then shows as down.

**Tests.** `narrow_paths::*`, on real processes behind a packet filter. Three fail without the limit on segments.
