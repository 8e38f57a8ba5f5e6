# A backup holds deleted values in saved replies

**Found by** a search of every byte of a backup, after [joiners were found to get them](early_joiner_keeps_deleted_values.md).

**How it shows.** Send `DELETE … RETURNING v` with an `Idempotency-Key`, and make a backup on that node. It had 20 of 20 returned values, and the keys of 20 deleted rows. It had no value of a plain delete, an update, a `REPLACE` or a dropped table.

**Cause.** A backup copies every page in use, and the saved replies are in the same file as the tables.

**Not fixed.** A joiner's image is made from a fork without the replies, and a backup could be too. First check what a restored fleet then answers to a retry. There is no test yet.
