# A key was rounded, and overwrote another row

**Found by** an independent test of the SQL interface, run by a model.

**How it showed.** `REPLACE` with the key `'9007199254740993.0'` overwrote the row 9007199254740992.

**Cause.** The check looked for a real after the column's affinity had made an integer of it. No trigger sees the value earlier.

**Fix.** The converter checks each value for a numeric key before SQLite converts it: constants and parameters at once, and computed values by a function.
A pass over the tokens spares the parser for writes whose keys are plain and short.

**Tests.** `converted::a_key_is_never_rounded`, in the schema suite.
