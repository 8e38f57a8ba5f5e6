# Errors named the columns of a hidden table

**Found by** an independent test of 0.4.0, run by a model.

**How it showed.** A token with `read=routes` sent the PostgreSQL port a query that grouped the hidden table `certs`. The error named a column that was not grouped, and repeating that listed them all.

**Cause.** Three places compiled a statement against the whole schema, and checked the grants only on the result:

- The PostgreSQL translator, also for cursors and `COPY`.
- The conversion of typed values, on every interface. It named the column whose value it could not read.
- The check of a new subscription, which ran as the node itself. We found this one only when the new test compared the replies for a column that exists and one that does not.

**Fix.** On the PostgreSQL port, a limited token's statement must first translate on the part of the schema that it may see. `Schema::convert_for` takes a conversion's error from that part too, and subscriptions call it before they compile.

**Considered.** Replacing the translator's error with a refusal whenever the statement names a hidden table. Success would still have told a right guess from a wrong one, in an unused `WITH` query or in `pg_typeof`, where the table never reaches SQLite.

**Cost.** A limited token's statement is translated twice when it is first prepared. Other tokens pay nothing.

**Test.** `no_error_tells_a_limited_token_what_a_hidden_table_has` in `crates/meshrow/tests/node/grants.rs`, which fails on 0.4.0.
