# Only a `VARCHAR` could become `TEXT`

**Found by** an independent test, run by a model.

**How it showed.** The manual lists `ALTER COLUMN … TYPE text`, and every other type refused it.

**Cause.** A change of type only replaces the table's statement, so it is right only if every stored or late value is already that text.

**Fix.** That holds for SQLite's other names for text, and for a `UUID`, `DATE` or `TIMESTAMP` that is held to its stored form. These can now change, unless the schema has something that was made for the old type.

**Still open.** Numbers, booleans, JSON, arrays, `CHAR(n)` and `TIMESTAMPTZ` are refused. For most of them each node would have to convert every row, and also each late write, replay and undo from before the change. We have not tried that.

**Tests.** `exact::a_type_that_is_stored_as_its_text_can_become_text` in the PostgreSQL suite, and those of `columns` in the schema suite. `exact::known_issue_that_a_number_cannot_become_text` shows what is open.
