# An Ed25519 certificate locked libpq out

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** With tokens set, psql failed with "could not find digest for NID UNDEF".

**Cause.** Channel binding was offered unless the library refused the certificate, and it refuses none.

**Fix.** It is not offered for a certificate that is signed with Ed25519 or Ed448.

**Test.** `psql_connects_with_a_certificate_that_no_password_can_be_bound_to` in `crates/meshrow/tests/postgres/programs.rs`.
