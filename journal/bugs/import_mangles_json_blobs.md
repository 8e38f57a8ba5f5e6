# import turned blobs in JSON columns into text

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Importing a backup made every `JSONB` value a list of its bytes.

**Cause.** `import` sent blobs as bare parameters, which the node [took for arrays](upgrade_mangles_json_blob_params.md).

**Fix.** It sends each as `CAST(? AS BLOB)`.

**Tests.** `moving_data::import_brings_back_a_backups_rows_as_they_were_and_leaves_newer_columns`, in the node suite.
