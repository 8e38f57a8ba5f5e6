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

A second reader, also a model, looked for ways round this, and found none. W cannot come first, since only a message from N could make C fail. It cannot come second, since it would have to know C's fate. But the proof needs less than the code took from it:

| The proof does not cover | So |
|---|---|
| A claim that has not left its node | [It holds nothing while it has no leader](bugs/cut_off_claim_holds_plain_writes.md) |
| A claim that only reads plain rows | [It holds up only writes that read its linearizable tables](bugs/claim_that_reads_plain_rows_holds_none.md) |
| A row that no other write can name | An insert whose key is a random UUID by default holds nothing, unless it returns rows. A write beside it took 7 ms in place of 196 |
| A W that does not read x | It could go at once if its stamp were past C's deadline. It still waits, since stamps would then be 2 s ahead all the time, and nearly every statement reads whether its row exists |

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

## A claim of unknown outcome

If no answer comes, the proof leaves two choices: refuse writes to those rows until the cut heals, or take them without knowing C's fate. A busy node nearly always has a claim under way when it is cut off, so the first would end plain writes to whole tables just when they matter. The node therefore goes on, and orders C before whatever it writes next.

C carries a deadline, 2 s after its node's clock, and the leader runs it in no bundle with a later stamp. The node keeps its hold until its own stamps have passed the deadline. It waits for an answer that long anyway, so this usually adds nothing. A claim that is refused as late has not run, and its node sends it again.

| Option | Why not |
|---|---|
| Stamp C's plain cells on its node | A bundle has one stamp. And C could lose to the very values that it had read on the leader |
| Move the node's clock past the deadline | Stamps that are ahead [make new disks refuse keys](bugs/stamps_ahead_refuse_fresh_keys.md) |
| Let the forwarder set the deadline when it sends | It needs a new message. The body can take one more field, which 0.6.0 ignores |

So a confirmed write is never overwritten by an earlier claim of its node. But if both add 1, and C has committed unheard, one increment is lost, as between two nodes. That is the case of the proof. And [C's delete still removes the row](bugs/late_claims_delete_beats_a_later_write.md).

The order is not assured in four narrower cases, in which C merges as a peer's write does. The leader runs 0.6.0. The node restarts within those 2 s. Its clock is set back meanwhile. Or C has had to wait twice for large writes, or been late twice, and so has 40 s.

## What still waits without need

- Writes to a table that the transaction searches or joins, or for which it computes a key.
- Writes to a leased table, since the end of a lease must take all of its rows.
- A slow write or a schema change that shares a table, since its rows are not known when it begins.
