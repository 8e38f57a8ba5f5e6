# `import` took a key with a flipped bit

**Found by** an independent review of the known issues, run by a model.

**How it showed.** One flipped bit in a foreign file's index imported a wrong key, and the command exited with 0.

**Cause.** Rows are read through the key's index, and `quick_check` does not compare an index with its table.

**Fix.** `import` runs `integrity_check` on each table before it writes anything. It refuses a table in which two parts of the file disagree on a value.

**A second fix.** SQLite cannot run that check on a table with an index on a function or collation that only its own program has. There `import` compares a hash of each index's columns with the table's.

**What remains.** A foreign file has no checksums, so a flipped value that no index repeats cannot be seen.

**Tests.** `import_refuses_a_key_that_differs_between_a_table_and_its_index` and `import_finds_a_flipped_bit_beside_an_index_that_only_the_files_program_can_compute`.
