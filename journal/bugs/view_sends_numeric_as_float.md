# A view's `numeric` was sent as a float

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** A view with `avg(micros)` gave a `double precision`, with other digits than its own query gave on the same port. The sum of a `bigint` came as a `bigint`.

**Cause.** The port converted these on purpose, to the types that HTTP gives.

**Fix.** The conversion is gone, from results and from the catalog. Three kinds of view were not translated at all, and had SQLite's types: a window's sum of sums, `sign`, and an integer beside a cast. They are now.

**Cost.** A driver gives such a column as a decimal or a string, as it does with PostgreSQL.

**Tests.** `scripts::numerics`, in the PostgreSQL suite. The random test of views rounded numbers to 13 digits to allow for this, and now compares their text.
