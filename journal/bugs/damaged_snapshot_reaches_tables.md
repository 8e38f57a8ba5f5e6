# Damage in a staged snapshot reached the tables

**Found by** an independent test that followed other tests' leads, run by a model.

**How it showed.** A bit flipped in a snapshot that was waiting in `tmp/`. The node merged it, stayed healthy and served the wrong value
under sound checksums.

**Cause.** When a node merged an image's changes into its own file, it read the image through SQLite's own file layer, which checks no page.

**Fix.** It opens the image through the layer that checks each page, so the snapshot fails and is fetched again.

**Test.** `damage::a_flipped_value_in_a_snapshot_that_is_merged_reaches_no_table`. It fails on the release before.
