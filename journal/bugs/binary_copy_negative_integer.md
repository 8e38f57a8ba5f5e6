# Binary COPY stored -5 as 4294967291

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** Four-byte integers were accepted for a `BIGINT` column, without their sign.

**Cause.** Any four bytes for a `bigint` were taken for an OID.

**Fix.** Only a parameter whose type is `oid` is read so. Others get `22P03`.

**Test.** `four_bytes_are_no_bigint` in `crates/meshrow/tests/postgres/copy.rs`.
