# A bytea parameter was refused beside a JSON column

**Found by** the random comparison with PostgreSQL, on seed 7 with 30,000 statements.

**How it showed.** `INSERT … SELECT $1::bytea < … WHERE j ->> 'a' = …` got `42P02`, and advice that is meant for HTTP clients.

**Cause.** A node refuses a bare blob parameter in a subquery's results if the statement uses JSON, and the translation left it bare.

**Fix.** The translation casts it, which is how a statement says that it means a blob.

**Test.** `a_bytea_parameter_is_not_taken_for_json` in `crates/meshrow/tests/postgres/meanings.rs`.
