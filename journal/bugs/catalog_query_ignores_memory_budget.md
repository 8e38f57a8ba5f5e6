# A catalog query passed the memory budget

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** A query of under 100 bytes, with a pattern or a name of 60 MB, took gigabytes.

**Cause.** The catalog's functions parsed patterns and listed tokens in Rust's memory, which is counted but never refused.

**Fix.** In a catalog query a value may have 4 MiB, and a pattern 4 KiB, or 256 KiB once compiled. Names and arrays are read without listing their parts.

**Test.** `catalog_queries_and_savepoints_keep_to_the_budget` in `crates/meshrow/tests/node/crowds.rs`.
