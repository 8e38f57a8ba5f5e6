# A template's `escape` filter escaped nothing

**Found by** an independent test, run by a model, on real processes.

**How it showed.** In a file such as `503.http`, markup stayed markup.

**Cause.** The filter and `autoescape true` use the file's own way of escaping, which there only looks for line breaks.

**Fix.** In such a file, both escape for HTML.

**Test.** `commands::renderings::text_stays_text_in_each_kind_of_file`.
