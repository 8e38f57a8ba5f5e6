# Blobs changed on their way through raw-csv and COPY

**Found by** an independent test of the clients, run by a model.

**How it showed.** `query --format raw-csv`, which the manual names for loading into a database, printed a blob as `x'00ff'`. `COPY` stored those seven characters.

**Cause.** Every format but JSON printed a blob as SQLite's literal, which no loader reads.

**Fix.** `raw-csv` prints `\x00ff`, as `COPY` writes and reads it. `csv` keeps its released spelling.

**Test.** `raw_csv_spells_a_blob_as_copy_reads_it` in `crates/meshrow/tests/cli.rs`.
