# A template still printed a NULL beside a comparison

**Found by** an independent test of the commands, run by a model.

**How it showed.** A file got `b:None` beside `{% if r.weight > 0 %}`, `| int` or `| sort`, and 0 for `| int`.

**Cause.** A mask compares otherwise than NULL, and `int` failed on it. The check skipped whatever had changed or failed.

**Fix.** [Each column is masked by itself](../exact-files.md#cells-that-have-no-text), and those filters know masks. A line that both compares and spells one column is still missed.

**Test.** `commands::renderings::a_null_is_not_printed_beside_…`, and `known_issue_a_null_is_printed_…` for the rest.
