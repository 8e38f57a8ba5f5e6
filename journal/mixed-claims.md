# A plain write must wait for its node's claim on the same row

**In short.** A transaction on both kinds of table [holds its plain rows](bugs/mixed_claim_overwrites_own_nodes_write.md) until it is answered. 0.6.0 promised that no plain write would wait for that, and lost updates instead. No design can keep both promises, so the wait stays, and now covers only the rows that the transaction names.

## Why no design avoids the wait

The manual promises three things:

1. A node's own transactions are serial, and each shows whole or not at all.
2. A plain write is confirmed without a word from any other node.
3. Linearizable tables go on whenever most voters are in touch, whichever other node is cut off.

A client of node N sends the transaction C, which adds 1 to the plain row x, returns the sum, and stores it in a linearizable row. Take a run in which C commits, and call *m* the last message that N sends before the voters have settled that. N is cut off just after it sends *m*, and another of its clients then sends W, which adds 1 to x and returns the sum.

- If *m* arrives, the voters cannot tell that N is cut off, and commit C. It has read x = 0, and others can see the 1 that it stored. So W must return 2.
- If *m* is lost, C must fail or stay undecided. It cannot stay undecided while it locks its row, by the third promise. If it locks nothing, another claim can take that row, and C must then fail. So W must return 1.

N sees the same in both runs, so it can confirm neither answer. More rounds only change which message is *m*.

## Options

All but the last two were judged by reasoning.

| Option | Verdict |
|---|---|
| W goes ahead, and N withdraws C | The withdrawal can come too late. This is done already while C has not left |
| The leader prepares C, and N commits or aborts it | A dead node then locks linearizable rows for good, against the third promise |
| N runs the plain half again once C is decided | C's reply and its linearizable rows rest on the old x. That half is also lost if N dies |
| W gets a conflict at once | It waits in its client, which must retry. Plain writes never had to |
| Refuse transactions that write both kinds | It breaks programs of 0.6.0, and the manual's own example |
| Try C on N first, and hold the rows that it used | SQLite does not say which rows it has read, and the leader's copy may lead it to others |
| Hold C's tables | A write to another row took 158 ms at the median, with the leader 200 ms away |
| **Hold the rows that C's text names, and otherwise the table** | That write takes 10 ms. One to the same row takes 157 ms, as before |

Those are single runs of 30 writes beside one client's claims, with unoptimised builds on a busy machine.

## The design

The parser of the statements that a node runs by key already proves that a statement touches only rows whose keys begin with some terms. `keyed/named.rs` works out those terms that are constants. A key's first unknown part ends its beginning, so a statement that cannot be read counts as using its whole table, with no special case. A write passes if it changes none of these rows. It may read them, since it then comes first in the node's order.

Each statement of such a transaction is parsed and compiled once more, on its client's thread.

## What still waits without need

- Writes to a table that the transaction searches, joins, or inserts a random key into.
- Writes to a leased table, since the end of a lease must take all of its rows.
- A slow write or a schema change that shares a table, since its rows are not known when it begins.
