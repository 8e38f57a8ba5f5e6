# An import merged rows if a key's default had the word "random"

**Found by** an independent test, run by a model.

**How it showed.** A key had a column with `DEFAULT 'random'`. A file without that column had two rows that agreed in the rest of the key. `import --replace` said "Imported 2 rows", and kept one.

**Cause.** The check for colliding keys is skipped if a default is random. It searched the default's text for that word.

**Fix.** It looks for a call of `random` or `randomblob`. Such a default can still repeat itself, as `random() > 0` does. So if defaults make up the keys, `--replace` no longer overwrites, and a collision stops the import. The table must be empty in that case anyway.

**Test.** `importing_text::a_default_in_the_key_merges_no_rows_in_silence`, in the node suite.
