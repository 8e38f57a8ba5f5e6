# A sound file with a private collation was called damaged

**Found by** an independent test, run by a model.

**How it showed.** `import` exited with 1 if a partial index compared a column that has its program's own collation. 0.4.0 was right.

**Cause.** The index's condition was run with a stand-in for the collation, and so picked other rows.

**Fix.** A partial index is compared with its table only if its condition can be prepared without stand-ins.

**Test.** `importing_text::a_condition_on_a_private_collation_is_no_damage`, in the node suite.
