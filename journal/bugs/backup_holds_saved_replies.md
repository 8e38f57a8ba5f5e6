# A backup held deleted values in saved replies

**Found by** a search of every byte of a backup, after [joiners were found to get them](early_joiner_keeps_deleted_values.md).

**How it shows.** Send `DELETE … RETURNING v` with an `Idempotency-Key`, and make a backup on that node. It had 20 of 20 returned values, and the keys of 20 deleted rows. It had no value of a plain delete, an update, a `REPLACE` or a dropped table.

**Cause.** A backup copies every page in use, and the saved replies are in the same file as the tables.

**Fix.** A backup is made from a fork in which each reply that has rows or column names has lost its results. A column's name is the text of its expression, so it can quote a value too. The key, the hash of the statements and the token stay. A retry after a restore gets 409 with that token, as for a reply that was too large to keep. Replies that have only counts stay whole.

**Why not drop the replies, as a joiner's image does.** Most restores drop them anyway. But a backup that is restored beside the log that continues it keeps them, and they are then that node's only record of its earlier keys. Without them it would have to refuse all bare keys for a day, and only a note in the file would stand between a retry and a second run. With the keys there is nothing to prove.

**Test.** `a_backup_has_no_value_that_a_keyed_write_returned_and_its_node_runs_none_of_them_again`.
