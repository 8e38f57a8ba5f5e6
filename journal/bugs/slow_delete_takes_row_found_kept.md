# A slow delete took a row that its own node had found kept

**Found by** an independent review, by a model.

**How it showed.** A peer marked a row as kept during `DELETE … WHERE state = 'old'`. A small write on the delete's node found the mark, and was confirmed. The delete took the row all the same.

**Cause.** As for [the slow insert](slow_insert_wipes_own_nodes_update.md). Peers' rows were weighed only in a round, and the passer's own effects called for none.

**Fix.** The peer's row is due in a round as soon as any write passes. A refusal for a constraint counts as a passer too, since it also says what the rows held.

**Test.** `a_passer_brings_in_the_rows_that_peers_have_written` in `crates/store/tests/store/passing.rs`.
