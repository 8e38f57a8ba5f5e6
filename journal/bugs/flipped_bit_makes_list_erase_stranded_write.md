# One flipped bit made a node erase a stranded write

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A bit was cleared in the index of `stranded.db`. The node deleted one of three writes, the file was then sound, a replay succeeded, and a stop exited with 0.

**Cause.** Opening the file forgets the writes that the fleet has. It took their stamps from the index, and only a replay checked the file, afterwards. A time that was too low passed for one that had arrived.

**Fix.** The check is made where the file is opened, so counting, listing, replaying and discarding all refuse a damaged one.

**Cost.** Each start and each `stranded` command reads the whole file. A damaged file can no longer be listed or discarded, only read with SQLite and deleted.

**Test.** `a_flipped_bit_in_the_index_of_stranded_writes_erases_none_of_them` fails without the fix.
