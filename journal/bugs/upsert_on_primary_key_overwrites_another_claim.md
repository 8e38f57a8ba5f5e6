# An upsert on the primary key's constraint overwrote another row

**Found by** an independent test, run by a model.

**How it showed.** `ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE` of a new name with a taken address gave the old name's row to the new owner.

**Cause.** The translation gave SQLite no target, which means any unique index. That had been the key while no table had another.

**Fix.** `Translator::arbiter` finds the key for each form of target, and names its columns.

**Test.** `an_upsert_on_a_unique_column_gets_the_answers_of_one_on_a_key` in `crates/meshrow/tests/postgres/indexes/unique.rs`.
