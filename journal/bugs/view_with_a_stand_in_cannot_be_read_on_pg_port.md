# A view with a word for NULL could not be read on the PostgreSQL port

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** With `coalesce(seen, 'never')` in a view, `seen = 'never'` gave `22007`, and asyncpg could not read the view at all.

**Cause.** The fix that gave views their computed types took such a column for a timestamp, since no conversion would change the word.

**Fix.** A column with a constant that is not of its type is text on that port again, also in views of that view.

**Test.** `exact::a_views_column_with_a_word_for_null_is_text`, in the PostgreSQL suite.
