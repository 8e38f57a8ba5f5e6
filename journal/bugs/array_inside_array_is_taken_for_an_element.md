# An array inside `ARRAY[…]` was taken for an element

**Found by** an independent test of the PostgreSQL port and its clients, run by a model.

**How it showed.** `$1 = ANY(ARRAY[list])` gave false, where PostgreSQL looks among the elements of `list`. `ARRAY[list]::text[]` made one string of the list.

**Cause.** To PostgreSQL the inner array is a further dimension. The port refused that only where no cast or `ANY` came first.

**Fix.** One function reads the items of `ARRAY[…]`, and refuses an array among them. An array before `ANY` is refused too, as in PostgreSQL.

**Test.** `crates/meshrow/tests/postgres/scripts/strings.txt`.
