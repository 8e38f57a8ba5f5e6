# psql could not log in under a certificate signed with SHA-224

**Found by** an independent test of the clients, run by a model.

**How it showed.** libpq's default login failed with `Channel binding mismatch`.

**Cause.** libpq hashes the certificate as its signature does. The `pgwire` library uses SHA-256 for every signature that it does not know, which is also wrong for RSA-PSS with SHA-384.

**Fix.** The node offers channel binding only for signatures on which the two agree.

**Tests.** `programs::psql_connects_whichever_hash_has_signed_the_certificate`, in the PostgreSQL suite.
