# Salvaged writes fit no table, though there was no fork

**Found by** an independent test, run by a model. It came with 8dc34139.

**How it showed.** A cut-off node wrote, and lost `data.db` and its first log file. Its writes were listed as stranded, but not even `--force` replayed them. This happened in two cases:

- The node last ran 0.4.0, and returned upgraded.
- The last schema change dated from 0.2.0, and 300 decrees passed while the node was away.

**Cause.** Without a catalog, the salvage needs proof that the node's schema was the fleet's. An `identity` file of 0.4.0 has no digests of decrees. In the second case the schema's decree is no landmark, and the fleet has forgotten the digest of the node's latest one.

We kept the demand for proof, since without it [a fork's writes silently went to another table](salvage_after_fork_writes_to_another_table.md).

**Fix.** There is a second proof, which needs no digest. The fleet keeps each member's last report, with the number of the latest decree that it knew. If that is not before the fleet's last schema change, the node had the present schema. No id is used twice, so each of the fleet's ids meant the same there, even after a fork. The writes that use only those ids are replayed by `--force`, and checked against the constraints again.

**What remains.** The proof fails if the fleet has changed its schema since that report, or has retired the member and so dropped the report. Members report only while a write awaits a seal, so it also fails if the node was cut off before the first seal after a schema change. The node may then have forked, and given the fleet's next id to a table of its own. Its log has only ids, so both histories leave the same files.

**Tests.** `a_short_log_without_catalog_or_digests_is_replayed_if_the_fleet_has_kept_its_schema`, and `a_fork_without_digests_writes_to_no_table_that_the_fleet_creates_after_its_return`. `known_issue_that_a_short_log_without_catalog_or_digests_fits_no_table_after_a_schema_change` and `known_issue_that_a_short_log_without_catalog_or_digests_fits_no_table_before_the_next_seal` show what remains. The schema of 0.2.0 has no test of its own.
