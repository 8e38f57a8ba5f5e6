# An import changed generated values in silence

**Found by** an independent test, run by a model.

**How it showed.** A file of SQLite 3.40 had 2.68 in `price AS (round(p, 2)) STORED`, and 1 in `late AS (at > '2020-01-02') STORED`. After an import with no note, the fleet had 2.67 and 0.

**Cause.** A column that both sides generate was never compared. But the fleet has its own SQLite, converts constants and inputs, and may have another expression.

**Fix.** The trial of each row compares those columns too, and a difference needs `--convert`. A virtual column is compared with what the command's own SQLite makes of the file's expression.

**Cost.** The check reads the table once more for each generated column.

**Test.** `moving_data::import_changes_a_generated_value_only_with_convert`, in the node suite.
