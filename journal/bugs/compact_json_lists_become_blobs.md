# One row of compact JSON had its lists stored as blobs

**Found by** an independent test, run by a model.

**How it showed.** `[{"k":1,"v":[22,80]}]`, as `jq -c` writes it, put a blob in a `TEXT` column, and no type was checked. 0.4.0 was right.

**Cause.** `import` knows the output of `query` by its layout. For a single row, that layout was the same as any program's compact JSON.

**Fix.** `query --format json` puts a space before the closing bracket of a single row, and `import` asks for that space. Asking for `--convert` instead would have refused ordinary files.

**Test.** `importing_text::one_row_of_compact_json_is_not_taken_for_an_export`, in the node suite.

**Cost.** That output has one more byte. A single row that 0.4.0 exported is read as any other JSON is.
