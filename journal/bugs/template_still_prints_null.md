# A template still printed a NULL beside a comparison

**Found by** an independent test of the commands, run by a model.

**How it showed.** A file got `b:None` beside `{% if r.weight > 0 %}`, `| int` or `| sort`, and 0 for `| int`.

A later test wrote 0 for `(r.weight | float * 100) | int`, and `None` for `| min`, on lines that compared nothing.

**Cause.** The check rendered again with masks, which compare and compute otherwise than NULL. It skipped whatever had changed or failed. Masking each column by itself, and teaching three filters about masks, only narrowed that.

**Fix.** The masks are gone. [Each filter and operator that would spell a NULL has a guard](../exact-files.md#cells-that-have-no-text). That also found that a slice of NULL printed `[]`.

**Tests.** `commands::renderings::a_null_is_not_printed_beside_…` and `no_filter_or_operator_makes_text_or_a_number_of_a_null_…`.
