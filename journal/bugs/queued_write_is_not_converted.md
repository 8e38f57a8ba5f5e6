# A write that was queued across a migration deleted the wrong rows

Found by an independent test that followed other tests' leads, run by a model.

**How it showed.** A `DELETE … WHERE expires < '2027-01-05T06:00:00Z'` waited behind a migration that added `expires` as a
`TIMESTAMPTZ`. It then compared the times as text, and deleted a row that had not expired. The other way round, a value was cut to a date and
stored in the `TEXT` column that had replaced a `DATE`.

**Cause.** A statement was rewritten once, for the schema of that moment, and its client's text was thrown away. Nothing that ran it later looked
at the schema again. The same was true of queries, of subscriptions, and of [the PostgreSQL port](commit_shifts_values_after_schema_change.md).

**Fix.** Every connection that runs clients' SQL now holds the schema that it sees (`crates/sql/src/sql/schema.rs`), and has the last word.

- A write keeps its client's text. It is still converted before it is queued, to spare the writer, and the writer or the private view converts it again
  if its own schema differs.
- A query is converted by the reader that runs it, inside its snapshot.
- A subscription keeps its client's text, and converts it whenever it is planned.

**What was set aside.** Refusing such a write and sending it again from the HTTP layer. With a long queue and frequent migrations it might never run.

**Cost.** A waiting write holds two copies of each statement that conversion changed.

**Tests.** `a_write_is_converted_for_the_schema_that_it_runs_on` in the disk's suite, and
`a_subscription_is_converted_again_when_its_column_is_replaced` in the node's.
