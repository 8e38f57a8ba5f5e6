# The change feed hid the rows that `choose` replaced

**Found by** a review of what the manual called limits, by a model.

**How it showed.** A consumer had read a table on a damaged node. After `choose` had replaced those rows, its feed went on, and it kept the wrong ones.

**Cause.** A choice changes rows with no transaction, and the feed reads only the log.

**Fix.** The node that runs the choice writes a transaction that names the table. Each feed that follows the table ends there with a `gap`. This needs format 7.

Our first plan was a note on each node that had replaced rows. But a client that meets a gap tries its cursor on other nodes, and would have found one with no note.

**Test.** `a_choice_is_a_gap_in_every_feed_that_follows_its_table` in `crates/meshrow/tests/node/audit/choosing.rs`.
