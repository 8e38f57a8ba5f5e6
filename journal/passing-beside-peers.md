# A passer brings in what its node has applied

**In short.** A small write that [passes a slow one](passing.md) comes before it in the node's order. It may have seen any peer's transaction, so the slow write must see those too. Peers' rows are now judged by the same rules as a passer's, at the moment when a write passes.

## The problem

Independent tests lost confirmed writes on two nodes with no fault: to [an insert](bugs/slow_insert_wipes_own_nodes_update.md), [a delete](bugs/slow_delete_takes_row_found_kept.md) and [a new column](bugs/slow_move_loses_write_to_new_column.md). The test of serial results had peers' writes, but after any that the slow write might use, it checked only that the nodes agreed.

It now gives such a write its place in the order whenever a small write has come after it. With the old code, 5 of its first 12 seeds fail. By hand, a slow `COPY` and the commits of PostgreSQL's blocks lost a confirmed update in 4 of 9 tries on 0.6.0, and in none with the change.

## Options

All but the last were judged by reasoning.

| Option | Verdict |
|---|---|
| Judge a passer by the rows that it has read | SQLite does not say which those are. A client may also have read the peer's row in an earlier request |
| Let it pass if it uses no table that peers have written since | In a fleet, every node writes the same tables |
| Judge each peer's transaction as it is applied | Every slow write would need rounds, even on a node that takes no other write |
| Start the slow write again when a peer has changed what it scans | Under steady traffic it runs three times, and passers then wait anyway |
| **Keep peers' effects, and judge them with the next passer** | Chosen |

## The design

The writer hands each slow write the effects that it applies without asking, as shared bytes. The next passer is judged together with them, and either both are granted or it waits. A round takes them from the same list, and weighs them with the same function.

- A peer's insert counts as a change to every column, since the merge may put it over a row that is there. The rounds' own copy of the rules had missed that.
- Peers' values are not collected for an undo, since they may have lost the merge.
- A schema change to a table that the slow write uses makes it start again, and so does a merged snapshot. Those are rare, so no write has to wait for them.
- A write that changes nothing, or is refused for a constraint, is judged too. Otherwise one insert could fail on a key, and the node's next one succeed.
- Past 32 MB, the list drops the transactions that need nothing. If half is left, all writes wait.

## The cost

Beside an update or delete that judges each row by itself, writes pass as before, and peers' rows of that table are done again. From the last round on, a peer's write to that table makes all the node's writes wait, where only those to the same table did.

Beside a statement that scans, such as `INSERT … SELECT`, one peer's change to what it has scanned makes all the node's writes wait until it ends, apart from [those for its leases](bugs/slow_write_delays_the_end_of_leases.md).
