# One view made a dump for PostgreSQL load nothing

**Found by** an independent test, run by a model.

**How it showed.** It took a subquery without an alias, an alias such as `day` without `AS`, or a `GROUP BY` on a key that had become an index.

**Cause.** A view's failure was not caught, so it undid the dump's one transaction.

**Fix.** Each view is created in a block that warns if PostgreSQL does not take it, and goes on.

**Test.** `dump_cases::postgresql_loads_the_rest_beside_a_view_that_it_does_not_take`, in the postgres suite.

**Cost.** Such a view is left out, and only `psql` says so.
