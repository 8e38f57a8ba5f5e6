# COPY with a blank header dropped the first row

**Found by** an independent test that followed up other tests' leads, run by a model.

**How it showed.** A file with a blank line and two rows loaded one.

**Cause.** Blank lines were skipped before the header was taken.

**Fix.** The blank line is the header, as in PostgreSQL. A next line that has only the columns' names is still skipped.

**Test.** `a_blank_header_costs_no_row` in `crates/meshrow/tests/postgres/copy.rs`.
