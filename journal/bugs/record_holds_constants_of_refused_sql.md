# The log held constants of refused statements

**Found by** an independent test, run by a model.

**How it showed.** `DEFAULT $$x, hunter2$$` in a `CREATE TABLE`, and `CREATE USER x PASSWORD "hunter2"`, left the secret in the record.

**Cause.** [The mask](record_holds_constants.md) began at a known keyword and ended at the next column. Both assume a statement that SQLite understands.

**Fix.** The record keeps only known keywords and the names that they introduce. It ends at the first expression or other word.

**Considered.** Teaching it PostgreSQL's strings. That misses a mistake such as `'it's, hunter2'`.

**Cost.** The record shows no column after the first expression or uncommon type.

**Tests.** `reloading::the_log_holds_no_constant_of_a_refused_statement`, and the unit test in `crates/node/src/record.rs`.
