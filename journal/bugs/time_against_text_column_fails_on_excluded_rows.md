# A time against a text column failed on a row that the query left out

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** `WHERE at > value AND name LIKE 'cut%'` failed on the value `bob`, which was stored under another name.

**Cause.** A text that is ordered against a time is converted, and is an error if it is no time. SQLite tested that condition before the filter.

**Fix.** The conversion of a column is a subquery, which SQLite tests after the other conditions on that table. Giving NULL in place of the error would
have skipped rows in silence. A filter on a table that is joined later can still come too late, as it can for a cast in PostgreSQL. Without a cast, PostgreSQL 15 rejects the comparison whatever the rows are.

**Test.** `shared_values::text_that_is_no_time_…`, in the schema suite. `known_issue_that_text_is_made_a_time_before_a_later_join_leaves_its_row_out`, in the PostgreSQL suite, shows the later join, and is expected to fail.
