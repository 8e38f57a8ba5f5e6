# A linearizable table could lose its rules, and its keys

**Found by** [an independent reading](../independent-checks.md), and shown on real processes, except for the last two rows.

| Trigger | Effect | Now |
|---|---|---|
| `ALTER TABLE t DROP CONSTRAINT meshrow_linearizable` | The table kept unique indexes that nothing enforced. It took duplicates, its dump did not load, and `schema show` and `import` failed for the whole fleet | Refused |
| `meshrow_outcomes` was dropped or renamed, or a client deleted its rows | A retry of a keyed write ran again | Refused |
| A schema file lacked a `UNIQUE` | `schema apply` dropped it without `--allow-destructive`, though it can never be added again | Counts as destructive |
| A fleet of 0.5.0 was given the output of `schema show`, and was then upgraded | The table became linearizable with no `meshrow_outcomes`, so every retry ran again | Keyed writes are refused until a schema change adds that table |
| The oldest kept outcome had a bare key, or one from a slow clock | A UUIDv7 whose outcome had been dropped ran again | Refused with 409 |
| It had a key from a fast clock | Every new UUIDv7 was refused. A refusal is not saved, so that outcome stayed the oldest | It runs |

**Cause.** An option is stored as a named check, and outcomes are rows of an ordinary table. So whatever works on checks and tables worked on them. The age of the outcomes was read from a client's key, and is now the leader's time when it ran the write.

**What remains.** The leader takes a key from the future. If its outcome is dropped before that time comes, which takes a million later keyed writes, a retry runs again.

**Tests.** `options::a_linearizable_table_keeps_its_option_and_its_outcomes`, `options::a_schema_file_drops_unique_only_as_a_destructive_step`, `linearizable::a_counter_gives_each_number_once_and_a_key_counts_once_on_any_node`, and those in `sequencer/outcomes.rs`.
