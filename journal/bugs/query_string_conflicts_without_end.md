# A query string with a slow plain read got `40001` without end

**Found by** the checker, under load.

**How it showed.** `UPDATE …; SELECT slow; UPDATE …` in one string failed every time while another client kept writing its row.

**Cause.** A plain read does not run on the writer, so that it holds up nobody. The write before it was therefore tried first and checked at the
commit, by when its row had always changed.

**Fix.** The answers of a transaction that begins in the string wait for its end. After a conflict the node drops them, and runs it once more with
its reads on the writer. Doing that the first time would have made every such read delay the node's other writes.

**Cost.** That second run holds the writer for its reads, whose rows are limited to 64 MiB.

**A second case.** A `SET`, `RESET`, `SHOW`, `SAVEPOINT` or `RELEASE` in the string still brought `40001`, in 6 of 6 tries beside a busy writer. The second run now carries those out as it collects the statements for the writer. If that run fails after a savepoint, the client gets `40001`, since the statements before the savepoint have not run.

**A third case.** A string with `ROLLBACK TO` was not run again, since the writer could roll back only statements whose results it knew. The second run now tells the writer which statements to roll back. It runs those inside a savepoint, returns their results and records none of their effects.

**Still open.** A string with DDL is not run again, and gets `40001` like any other transaction that meets a conflict. So does one that [changes its timeout or shows its read token](later_set_times_out_earlier_statement.md) after a read or write. `transactions::known_issue_that_a_query_string_which_changes_its_timeout_gets_a_conflict` shows one such string.

**Tests.** In `transactions` of the PostgreSQL suite: `a_query_string_with_a_slow_plain_read_commits_however_busy_its_row_is`, `a_query_string_with_rollback_to_gets_no_conflict` and `a_query_string_that_runs_again_rolls_back_the_same_writes_on_every_node`.
