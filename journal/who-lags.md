# Who lags, and why

## The problem

A model tried 0.5.0's status page in a browser, as an operator would.

- A node that lacked one write of 500,000 rows was green for 36 s. Being behind meant lacking 2,000 transactions.
- A node that lacked a large update called itself up to date, since most voters lacked it too. It listed the nodes that had it as behind, since their reports waited behind that update.
- A joiner that gave 503 was green once it had been admitted, and no outage had a duration.
- Status told a cut-off minority to run `retire --force`, which would fork the fleet. That node's backup said nothing of its age.
- A region's tile kept an outage's lag for minutes, selected text froze the list of nodes that are down, and a steady p99 of 1.3 s stayed green.

## The measure

| Option | Fault |
|---|---|
| Count transactions | One may have a million rows |
| Staleness | It covers only what most voters hold |
| Infer it from a peer's late reports | To a node that lags, all others are late |
| **The time since a peer's summary first showed what the node still lacks** | It starts only when the node learns of the write, so it is a lower bound |

Only the node itself takes that measure, and no two clocks need to agree. The cause is the place where the oldest lacked transaction waits. The guess from late reports is gone.

## Telling the others

These counts are computed for 900 nodes and a scrape every 30 s. None was measured.

| Option | Messages a second in calm | Fault |
|---|---|---|
| Put it in reports | None more | They pass through the writer, which may be what hangs, and come every 45 s |
| Status asks every node | 54,000 | Every node connects to every other |
| **A node in trouble tells the voters, and status asks them** | 420, and none if unwatched | Status on a node that is no voter can wait for a round trip, up to 500 ms |

While all 900 are in trouble, each voter gets 900 messages a second. The messages need format 6. Before that, or if no voter answers, status says that it cannot tell.

## Force

Status gives the command only if the missing voters are no majority. Otherwise they may be deciding without this node, so it points to the network and to the manual. A backup from a cut-off node still succeeds, since it may hold the only copy of some writes, but it warns.

## What is left

It passes clippy. 32 tests on real processes passed in one run, on four cores of a busy machine. Six are new, and four of those use Chromium. Before it goes in:

1. Rebase it. `host/running.rs` conflicts. If format 6 has been released by then, its three messages need a new format.
2. Run its four unit tests, the other suites and the alerts' tests. None has been run.
3. See each new test fail without its fix, and plant bugs for the new guards.
4. Find out why `a_node_that_lacks_one_large_write_is_named_with_its_time_and_cause` takes 82 s. About 40 s pass between the page naming the node and turning green again, though the link is restored early in that time.
5. Test what has no test: the causes `dependency` and `snapshot`, a failed disk's message, a fleet at format 5, the age of a region's lag, the kept focus and the colours' contrast.
6. The page still shows an "idle lag" on a node that is behind, and should not.

## What it leaves out

- A paused, a killed and a cut-off node are all "out of reach". A refused connection would tell the second from the others.
- The cause `writer` does not tell CPU from a wait for a core, a sync or cold pages. Nothing is measured in bytes, and no alert uses the new metrics.
- A joiner's own health still names `retire --force`, wherever it is.
- The cost at 900 nodes has not been measured.

## Next: one real node in a simulated fleet

This is a design, and nothing of it is built. `testing/traffic` has real engines without tables or sockets. The aim is to let one real process be a member of that fleet.

1. Give `traffic::run` a paced mode, which sleeps until each step's wall time and takes `EPOCH` from the clock. Report how late the steps run, and void a run in which they slip. Measure this first, since 900 engines at 12,000 transactions a second may not fit in 32 cores. If they do not, run engines only for the real node's neighbours and the voters.
2. Make the script's transactions carry real row changes of Larkspan's schema, with its decree, so that a real writer can apply them.
3. Build the real node's directory from that history, by applying the founding transactions through `meshrow-disk`.
4. Add a bridge, with one `meshrow_net::Transport` on a loopback address for each simulated node that exchanges frames with the real one. `Links` still adds the delay. The real node's own transactions must enter `History`, which stands in for every log.
5. Choose the real node's address so that it is the main relay, a spare or neither, and check `relay` in its status.
6. In each role, run the burst on two pinned cores. Record lag, sync times and each thread's wait for a core.
