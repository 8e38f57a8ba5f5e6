# A query string with a slow plain read got `40001` without end

**Found by** the checker, under load.

**How it showed.** `UPDATE …; SELECT slow; UPDATE …` in one string failed every time while another client kept writing its row.

**Cause.** A plain read does not run on the writer, so that it holds up nobody. The write before it was therefore tried first and checked at the
commit, by when its row had always changed.

**Fix.** The answers of a transaction that begins in the string wait for its end. After a conflict the node drops them, and runs it once more with
its reads on the writer. Doing that the first time would have made every such read delay the node's other writes.

**Cost.** That second run holds the writer for its reads, whose rows are limited to 64 MiB. A savepoint, DDL or a `SET` between the writes can still bring `40001`.

**Test.** `transactions::a_query_string_with_a_slow_plain_read_commits_however_busy_its_row_is`, in the PostgreSQL suite.
