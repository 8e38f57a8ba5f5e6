# Salvaged writes fit no table, though there was no fork

**Found by** an independent test, run by a model. It came with 8dc34139.

**How it showed.** A cut-off node wrote, and lost `data.db` and its first log file. Its writes were listed as stranded, but not even `--force` replayed them. This happened in two cases:

- The node last ran 0.4.0, and returned upgraded.
- The last schema change dated from 0.2.0, and 300 decrees passed while the node was away.

**Cause.** Without a catalog, the salvage needs proof that the node's schema was the fleet's. An `identity` file of 0.4.0 has no digests of decrees. In the second case the schema's decree is no landmark, and the fleet has forgotten the digest of the node's latest one.

**This is open.** No fix has been tried. We kept the demand for proof, since without it [a fork's writes silently went to another table](salvage_after_fork_writes_to_another_table.md).

**Test.** `known_issue_that_a_short_log_without_a_catalog_fits_no_table_if_0_4_0_wrote_the_identity` shows the first case. The second has no test.
