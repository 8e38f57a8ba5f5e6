# CSV output left the end marker unquoted

**Found by** an independent test that followed up other tests' leads, run by a model.

**How it showed.** Reloading a file with psql stopped at a row whose only value was `\.`.

**Cause.** Only empty text, commas, quotes and line ends were quoted.

**Fix.** That value is quoted too.

**Test.** `csv_quotes_what_psql_takes_for_the_end_of_the_data` in `crates/meshrow/src/output.rs`.
