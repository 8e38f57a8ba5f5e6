# A live query never learnt that a background index was built

**Found by** an independent test, run by a model.

**How it showed.** After `CREATE INDEX` on a large table, a subscriber to a `LIMIT` among ties kept another row than the query gave. A join stayed non-incremental, and `incremental=true` stayed refused. The same happened when a bad row suspended an index, or the index came back.

**Cause.** A plan counted as outdated only if the catalog had changed. The catalog lists an index from its decree on, whether or not SQLite can use it.

**Fix.** A plan now also depends on which of its tables' indexes are suspended. A mere row can change that, by several paths of the writer. So each lane finds it out from its own snapshot: it lists them again whenever SQLite has had to compile its first read again.

**Cost.** Two counters are read in each round.

**Tests.** Those of `indexes`, in the suite of live queries.
