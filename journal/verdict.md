# One verdict, and figures that do not flatter

**In short.** Health, status and the metrics each judged a node in their own way, so the status page could be green while health failed. One function now gives the verdict for all three. A new state, `stalled`, names a node that has stopped making progress.

## The problem

Health, status and the metrics each judged a node in their own way. Health also looked at the engine's pulse, the writer, a stalled vote and the
seating of voters. The others looked only at the start-up gate. So `meshrow_ready` was 1 and the page was green while health gave 503, and the alert
`MeshrowNotReady` could not fire for a hung disk. Status also waited for the engine without a limit, so it hung just when it was wanted.

## The verdict

`Node::verdict` is now the only judge. Health gives 200 exactly when its state is `ready` or `alone`.

| Option | Why not, or why |
|---|---|
| Keep the state `ready`, and add a flag | Every existing script that looks at `state` would stay wrong. |
| Call every such fault `read_only` | True of a stalled vote, which now uses it. A node without memory refuses reads too, and one with a stalled engine still takes writes. |
| **A new state, `stalled`** | Chosen. An older Rust client cannot parse the status of a stalled node, and gets an error where it got a false `ready`. |

Status waits 3 s for the engine, and then gives what the engine last said, with a warning. Empty fields would have been simpler, but would turn
`meshrow_peers_up` and every figure from the ledger to 0 on a node that is only starved. Refreshing the view on a timer would cost each node work in
proportion to the fleet, whether or not anybody looks.

## Other figures that were untrue

| Figure | Cause | Now |
|---|---|---|
| `behind: 0` for a peer that lacked 23,000 transactions | The count left out up to 4 MiB that the writer had been given. And the writer makes the reports, so a hung one makes none. | It includes the writer's queue. Once a report is two periods late, the observer adds what it has committed since. |
| A lag of 6 ms, two minutes into a partition | Lag is measured on writes that arrive. | A node that is over 5 s stale shows that bound instead, and a region that is out of reach has no lag. |
| "About 34 s left", 0.1 s before an install ended | The estimate assumed 250 MB/s for the install. An empty node writes pages in place as they come, so its install takes no time. | It estimates the fetch alone, and says so. |
| `MeshrowContentsDiverged` on every node after one disk was replaced | The rule fired on any warning. | It uses `meshrow_diverged`. Other warnings raise one alert for the fleet. |

Version vectors would give an exact backlog, but a node has them only from a few neighbours. Timing a peer's silence from its last report was the
first idea, and is wrong: an idle fleet writes no reports, so a burst after a calm would make every peer look behind.

## Tests

`tests/node/verdict.rs` stops one thread of a real node with `ptrace`: the engine's, or the writer's as it enters `fdatasync`. That needs no hook in the product.
