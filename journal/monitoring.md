# Making trouble visible

**In short.** A killed node raised no alert, and a replaced disk raised one on every node. The alerts now notice a node that has stopped answering, and a replaced disk raises only one, after two hours. CI stages each alert's fault under a real Prometheus.

## The problem

In a trial with a real Prometheus, nothing was pending 45 s after a node was killed, since every rule read the sick node's own metrics. A replaced disk raised an alert on every node.
The status page advised force in a partition, showed no lag after the README's steps, and lost selected text at each reload.

## Choices

| Question | Chosen | What lost |
|---|---|---|
| Finding a dead node | `up == 0` for any target that had Meshrow's metrics in the last day, and the median of `meshrow_peers_down` for nodes that nobody scrapes | A job's name in the rules would need editing. A series for each peer would be 810,000 in a fleet of 900. The maximum of `peers_down` would let one cut-off node speak for the fleet |
| A replaced disk | Its warning is counted apart, and only the alert on pruning fires, after two hours | Dropping the warning would hide that someone must retire it |
| Rows by table and token | Counted on history's thread, from each transaction's effects | Counting in capture would be on the writer, and would count reruns |
| Lag when no peer writes | That of peers' reports, which follow any write | Mixing reports into the histogram would water down a busy fleet's p99 |
| Tables' sizes | `dbstat`, only while someone has the page open, and for at most a two-hundredth of the time | Keeping counts would cost every write |
| The chart | HTML labels beside a stretched SVG, on a logarithmic scale | Text inside the SVG shrank to 3 px on a phone. Clipping spikes would hide what one looks for |
| Refreshing | A small script that swaps the parts that changed | A reload drops the selection, and ends at the first failure |

## Testing alerts

CI shortens the rules' times to seconds, and stages each alert's fault under a real Prometheus. It cannot also show that a healthy fleet fires none, since a busy machine does lag for seconds.
That check uses the rules as they are, takes eight minutes, and is run by hand: `measure_alerts_on_a_healthy_fleet…` in the node tests.
In its one run so far, four nodes took 4,200 row changes a second through a join and a replaced disk, and no alert fired. The node that joined was not itself scraped.
