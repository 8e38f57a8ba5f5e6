# SQLAlchemy could not reflect tables through asyncpg

**Found by** an independent test of the PostgreSQL port and its clients, run by a model.

**How it showed.** Reflection, and so Alembic's autogenerate, failed with "the type CHAR is not supported".

**Cause.** That driver's queries cast their parameters to `CHAR`, and the port had no such cast. The tests reflected only through psycopg.

**Fix.** A cast to `CHAR` or `CHAR(n)` cuts or pads the text.

**Wrong guesses.** A comparison with PostgreSQL showed two faults in the first version. `CHAR 'abc'` is not cut to one character, so it stays refused. A column of `VALUES` forgot that it was a `CHAR`, and now keeps that.

**Test.** `crates/meshrow/tests/postgres/clients/reflection.py` and `scripts/strings.txt`.
