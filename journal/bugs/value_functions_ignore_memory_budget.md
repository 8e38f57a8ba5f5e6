# Value functions passed the memory budget

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** `pg_cast` of a blob of 180 MB took a node of 512 MiB to over 1 GiB.

**Cause.** The functions copy their arguments and build their results in Rust's memory, and reserved nothing.

**Fix.** Where they are registered, each call with a long argument first reserves five times its length, and more if it may take JSON apart.

**Test.** `the_nodes_own_functions_are_refused_values_that_they_could_not_copy` in `crates/meshrow/tests/node/crowds.rs`.
