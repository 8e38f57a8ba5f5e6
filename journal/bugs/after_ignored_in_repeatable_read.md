# A token had no effect in a transaction that had a snapshot

**Found by** an independent test of the PostgreSQL port and its clients, run by a model.

**How it showed.** In a `REPEATABLE READ` transaction that had run any query, `SET meshrow.after` succeeded, and later reads still showed a row that the token's write had deleted.

**Cause.** `SET` waited until the node held the write, but the transaction kept its older snapshot, or its older private view.

**Fix.** `SET` drops both. The next statement takes a new one, and checks the earlier results there, as it does when a snapshot expires. It gets `40001` if one differs.

**Test.** `a_token_holds_in_a_transaction_that_has_a_snapshot` in `crates/meshrow/tests/postgres/transactions.rs`.
