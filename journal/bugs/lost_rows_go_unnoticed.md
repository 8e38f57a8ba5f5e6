# A node that had lost rows stayed healthy

**Found by** an independent test, run by a model, whose node [had lost rows](added_column_beside_large_update_deletes_rows.md). A model that read the audit found the causes.

**How it showed.** The node still lacked rows 35 s later, and passed health. In a fleet of two it would have done so for ever.

**Causes.**

- The audit compares 4,096 rows every 2 s, however much damage it has just found.
- Each schema change sent it back to the first table, and each restart to the start of a table.
- It compared a row only if its versions were the same on both nodes. But an update that misses a row resets those, and they then differ until the fleet prunes. An absent member puts that off without end.
- It kept one peer for ever, which may have the same damage. A snapshot of pages does copy missing rows: a node that joined a damaged one lacked the same 168.
- Rows that it could not mend were only a warning.

**Fix.**

- The audit keeps its place by table id and key, and saves it in the file `audit`.
- It hurries for two passes, with two peers, after it has found a wrong row, after an update has missed a row that its versions call live, and when it finds tables but no saved place. Otherwise it changes its peer after 10 minutes.
- A node that holds every change that made a peer's row, and knows of no other, must have the same row. That needs no equal versions, and no new message. Other rows get three looks, and a range is compared again if the two prune points differ.
- Rows that cannot be mended are judged again every few seconds. After 10 s the node fails health, unless its side is the larger.

Fleets that 0.4.0 had really damaged were then upgraded. In a fleet of three, 175 missing rows of 200,000 were back after 5 s, and 154 shifted ones after 3 s. The damaged node failed health in a pair, in a fleet of four with one member down, and beside its own copy.

**Considered.** Letting the node that has a row win a tie against one that lacks it. But bugs have also brought deleted rows back, and after pruning nothing tells the two apart.

**Cost.** In a tie both sides failed health, which [was a bug](one_bad_row_fails_whole_fleet.md). An upgraded or restored node reads its tables twice, and makes two peers read theirs once, at up to a third of a core. Rows that all nodes lack, because all are copies of the damaged one, cannot be noticed.

**Tests.** `crates/meshrow/tests/node/audit.rs`. Its five tests of this fail on 0.4.0.
