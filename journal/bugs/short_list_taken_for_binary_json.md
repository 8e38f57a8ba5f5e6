# `[12]` for a JSON column was stored as a blob

**Found by** an independent attempt to break [the fix for blobs in JSON columns](upgrade_mangles_json_blob_params.md), run by a model.

**How it showed.** The parameter `[12]` over HTTP was acknowledged, and then read as `{}`.

**Cause.** A list of small numbers is a blob, and a blob that is a JSON document is kept. The byte 12 is SQLite's binary form of `{}`.

**Fix.** A document must have at least 8 bytes. A longer list is one only if it starts with a code for its own length or with a bracket, and all the
rest fits. Refusing every blob would be exact, but would break programs that store binary JSON as the manual allows.

**Cost.** A very short binary document needs `CAST(? AS BLOB)`.

**Test.** `converted::a_blob_for_a_json_column_…`, in the schema suite.
