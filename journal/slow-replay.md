# When a replay is too slow

## The problem

In one checked run, copies matched only 35.2 s after writes had paused. Four nodes began snapshots of 1 to 2 s, one after another, 14 to 26 s into the pause.

A node chose between the log and a snapshot by sizes alone. Those four were just under the line, on a machine that gave them a fraction of its speed, so they replayed. We believe that
their late snapshots were luck: a pull happened to reach a neighbour whose log a snapshot had replaced. The logs do not give the reason, and the same seed took 22.6 s when we repeated it on the old code. So we staged the cause.

| Staged | By sizes alone, s | Now, s |
|---|---|---|
| Simulated: 12 MB a side, and writers that take 250 KB a second | 49.6 | Under 30, by the test |
| Simulated: the same on links of 300 KB a second | 41.1 | Under 30, by the test |
| Two debug builds on a busy machine: 9 MB of updates to a table with six indexes, one run each | 34.2 | 4.4, when a replay was judged after 2 s |

## The rule

No line in bytes can be right, since a byte's cost depends on the rows, the indexes, the machine and the link. So a node times its writer, while that has plenty to do, and its link. It turns to a
snapshot if the replay would end over 20 s after the last live write, and later than a snapshot would. The sizes still decide the plain cases at once.

Racing the two was not built. It would need no estimate, but takes CPU and the link from a node that is short of just those.

## What we got wrong

The first version passed its tests, and did harm in the first [run at full size](backlog.md#a-region-on-separate-machines).

- **Healthy nodes took snapshots of a returning region's writes.** Each then built on rows that its peers would not have for 16 s, and its writes waited there for that long. The promise
  is only about paused writes, so while they flow a replay now gets two minutes.
- **A node took a second snapshot just after its first.** We took the cause to be a writer that is slow after an install. A replay is now judged after 5 s and not 2, and must look twice as long as the
  last snapshot really took.

## What is left

One transaction is always applied whole, and its speed is unknown until it ends. One of several million rows can therefore take over 30 s.
