# A generated column overflows into a float

**Found by** an independent test of the clients and connectors, run by a model.

**How it shows.** On the PostgreSQL port, a generated `BIGINT` such as `n * 4096` stores a float when it overflows, where PostgreSQL refuses the row. A `coalesce` of a `CHAR` keeps
spaces that PostgreSQL drops, and `nullif(m, 0.5) / 2` is cut to an integer.

**Cause.** That of [other generated values](defaults_skip_the_columns_type.md).

**Fixed** with those. The overflow gets PostgreSQL's error, and a row on which the other two differ is refused. `scripts/columns.txt`, in the PostgreSQL suite, shows the overflow.
