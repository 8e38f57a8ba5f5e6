# A replay ignored the constraints of a table of the same name

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Both sides of a fork created tables of the same names, and the kept side's were stricter. A replay stored a value against a `CHECK` on every node, and merged the keys
`'a'` and `'A'`. A missing `NOT NULL` column made it fail each time, so the transactions behind could never be replayed.

**Cause.** Tables were compared by names and types alone. The effects were then applied like a peer's, which skips the checks, and any refusal but a conflict ended the replay.

**Fix.** Keys must have the same collations. Effects from a schema that today's is not known to follow run with the table's constraints. A transaction that the table refuses is skipped
whole, with SQLite's reason, and the replay goes on.

**What lost.** Comparing the tables' definitions would also have refused the rows that satisfy both.

**Test.** `forked_replays::a_replay_keeps_to_the_constraints_and_keys_of_the_fleets_tables`.
