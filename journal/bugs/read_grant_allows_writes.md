# A grant to read allowed writes

**Found by** an independent reading of the manual of 0.4.0, done by a model.

**How it showed.** A token with the role `write` and only `read=routes` could change and delete `routes`. The manual said so, as a caveat.

**Cause.** A line with one list of tables used it for both reading and writing.

**Fix.** Only `write=` lets a line that names tables write any.

**Considered.** Refusing such a line. A node with one would then not start after its upgrade, while now only that client's writes fail, with an error that names `write=`.

**Cost.** A line that relied on this needs `write=` before the upgrade.

**Test.** `a_grant_to_read_lets_no_role_write` in `crates/meshrow/tests/node/grants.rs`, which fails on 0.4.0. The unit test of the tokens file had asserted the old rule, and now asserts the new one.
