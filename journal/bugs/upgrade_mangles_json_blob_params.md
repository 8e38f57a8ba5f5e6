# A blob for a JSON column was stored as a list of its bytes

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** SQLite's binary JSON, which 0.1.0 stored as a blob, became the text `[140,71,…]`.

**Cause.** Over HTTP an array of small numbers is a blob. For a JSON column the node guessed that the array was meant, though the manual says otherwise.

**Fix.** A blob that holds a JSON object or array, as text or in binary form, is stored as it is, unless it is [very short](short_list_taken_for_binary_json.md). Any other is refused, and the error names both ways out.
Binary scalars are refused too, since `[19, 49]` and `[1]` are more likely lists. Two tests of the PostgreSQL suite relied on the guess, and now pass strings.

**Tests.** `converted::a_blob_for_a_json_column_…`, in the schema suite.
