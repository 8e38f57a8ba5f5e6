# Short reports

**In short.** A report leaves out the runs that a later start follows, and leans on the reports of the lowest origin ids for the rest. A restart of all 150 nodes adds 85 kB to each log, where it added 559 kB. No message changed.

## The problem

A report vouches for the end of every ended run, and for the start that ended it, by depending on them. Each run's first reports named them all. So a boot of N members brought each node 2N² dependencies, a third of that boot's bytes. While a member is away nothing is sealed, and [each round of restarts cost more](bugs/restarts_cost_more_while_a_member_is_away.md).

## Options

Only the last two were built. The others failed on paper.

| Option | Outcome |
|---|---|
| Depend on the newest report held, and on what it does not cover | A node would have to know all that each report follows. It cannot after a snapshot or a restart, which is when it needs to |
| Depend on every start and report that nothing depends on yet | It needs no new state. But every report would wait for others in calm too, and its origin's writes behind it |
| Only voters name things, and the rest lean on them | Voters would have to report at once after each start, and a side without voters would gain nothing |
| **Leave out a run that the next start follows** | Chosen. It ends the growth with time, and leaves N² |
| **Lean on the report of the lowest origin id that named a thing** | Chosen. An origin with a still lower id names the thing again. That gathers the names on about ln N reports, with no timer and no role |

The fleet state remembers one such report for each origin, and saves that from format 7. It is only a hint: any report that the node holds will do, so it is left out when fleet states are compared.

## Each gain

These are counts from the simulator, so the machine's load does not matter. All nodes restart within 3 s, in regions of 15, and each has written a row.

| | Dependencies at 75 nodes | At 150 | kB in each log at 150 |
|---|---|---|---|
| Before | 11,627 | 45,602 | 559 |
| Without followed runs | 5,927 | 23,102 | 289 |
| And leaning | 1,559 | 4,635 | 85 |

With one of 16 members away, eight others restart 16 times:

| Dependencies for each restart | Round 1 | 4 | 16 |
|---|---|---|---|
| Before | 32 | 62 | 170 |
| Short reports | 17 | 23 | 35 |
| And starts that name four runs | 17 | 23 | 23 |

## What stands in the way

A restart still logs more dependencies at 150 nodes than at 75: 31 against 21. Reports that cross on the network each name the starts that no report which they hold has named. That share follows the rate of starts, so it is largest when all boot in the same second. Only a later report could avoid it, and a run's first report must be synced with its start.

## What it vouches for

The simulator keeps, for every transaction, all that it follows directly or not. It checks each start and report against the long list, on every seed of every scenario.

## Cost

A report that leans waits for the reports that it names, and its origin's later writes wait with it. So a report with up to eight things to name leans on nothing, and none leans on a report from within a minute after its origin's large write. A saved fleet state has up to 33 more bytes for each origin of a restarted member.
