# A refused BEGIN left a failed block

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** `SELECT 1; BEGIN ISOLATION LEVEL SERIALIZABLE` is refused, as in PostgreSQL. But every later statement then got `25P02` until a `ROLLBACK`.

**Cause.** The block was opened before its modes were checked.

**Fix.** The modes come first.

**Test.** `a_begin_that_is_refused_opens_no_block` in `crates/meshrow/tests/postgres/shortcuts.rs`.
