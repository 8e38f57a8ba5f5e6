# The merge rule: stamps or causal length

**In short.** When two nodes edit one row, every node must pick the same winner. We compared "the later edit wins" with cr-sqlite's "the cell with more edits wins". The second can keep half of one transaction and half of another, and can never forget a deleted key. So we chose the first, although it lets clocks decide.

Inserts have since been limited to the deletes that their node knew of: see [deletes](deletes.md).

## The problem

Two nodes change one row while apart, and every node must settle it the same way. The rule also decides
whether a multi-row transaction keeps its meaning, and whether delete markers can ever go. Corrosion's
issue tracker shows the cost of getting the last part wrong: its clock tables fill with tombstones.

## Options

- **Stamps.** Each transaction has one hybrid-clock stamp. A key keeps the stamp of its newest insert or
  delete, and a stamp for each column assigned since. Every part merges by maximum.
- **Causal length**, cr-sqlite's rule. A key counts its inserts and deletes, and each column counts its
  edits. The longer count wins, then the larger value. It needs no clock.

`experiments/merge-rule` runs both on the same histories: three nodes with skewed clocks, two keys of two
columns, two to six transactions of up to three upserts and deletes, and causal delivery in random order.
The stamp rule there is the shipped code. Each cell has three runs of 50,000 histories
(`cargo run --release -- 0`, `50000`, `100000`). These are simulated figures.

| Rule | Nodes diverged | Matches no order of whole transactions | The last write in real time lost | Keys still remembered |
|---|---|---|---|---|
| Stamps, never pruned | 0 | 0 | 4,657 / 4,677 / 4,775 | 97,524 / 97,601 / 97,541 |
| **Stamps, pruned at the horizon** | 0 | 0 | 4,657 / 4,677 / 4,775 | 0 |
| Stamps, pruned by age | 10,510 / 10,678 / 10,642 | 4 / 0 / 2 | 6,125 / 6,162 / 6,310 | 0 |
| Causal length, never pruned | 0 | 4,525 / 4,590 / 4,682 | 12,514 / 12,476 / 12,694 | 97,524 / 97,601 / 97,541 |

## Why stamps

Both converge. But in 9% of these histories, causal length ends in a state that no order of the
transactions explains: each cell picks its own winner, so two transactions that both set `status` and
`checked_at` can leave one's status beside the other's time. Under stamps one transaction wins every cell
that they share, and the result always matched an order that also respects causality.

That gives a rule of one line, which is also the test oracle: a node's tables equal one SQLite that ran
its effects in stamp order. Causal length has no such line.

Stamps also say when to forget. Once nothing older than a point can arrive, an entry at or below it
decides nothing, so it goes, for live rows as well as dead ones. A count has no age, and a node that forgot
one would start again from 1 and lose to any node that had not.

The price is that clocks matter. With skew of up to six steps, the last write in real time lost in 9% of
histories. Causal length did worse even here (25%), because the busier node wins rather than the later one.
Skew changes who wins, never whether nodes agree.

## What we learnt building it

- **Two stamps for a key's life are one too many.** The first sketch kept the newest insert and the newest
  delete, with "live if the insert is later". `DELETE` then `INSERT` in one transaction gives both the same
  stamp, and so does the reverse. Keeping only the newest of the two, with ties going to the effect that
  comes second, handles both. It also means that capture need not coalesce a transaction's effects, which
  would take memory in proportion to its rows.
- **A delete that arrives late must read the row.** If a newer update is already applied, its values move
  into the marker, because an insert between the two may still come.
- **The rule needs no delivery order.** An update of a row that has not arrived waits in a marker with no
  delete stamp. Dependencies remain for the reader's sake, so that a transaction is never half visible.
- **A key's spelling is a cell.** `REPLACE` of `'KEY'` over `'key'` under `NOCASE` changes bytes that every
  node must show. Shipping it as a delete and an insert would let a stale node revive a deleted row, so it
  ships as an update of the key column.
- **A wrong guess:** we expected pruning by age to produce many impossible states. It produces almost none.
  Each node ends in a plausible state, but a different one, so only comparing nodes shows the fault.
