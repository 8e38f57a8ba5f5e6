# An import deleted swapped rows, and then stopped

**Found by** an independent test, run by a model, of [the change that let rows swap their unique values](import_lacks_the_leaders_unique_rules.md). No release had it.

**How it showed.** During `import --replace`, a client won a name that was taken both before and after. The import stopped with rows missing, and running it again was refused.

**Cause.** The deletes and the inserts went through the usual sender, which ends a transaction at 256 KiB or 500 rows.

**Fix.** They go in one transaction, which is not sent until it has all of its rows. If they would not fit, the trial refuses the file before anything is written. 0.6.0 refused every swap.

Sending each ring of rows by itself would take larger files. That needs the trial to say which row is in another's way, and one ring can be of any size too.

**Test.** `rows_that_swap_unique_values_change_in_one_transaction_or_not_at_all`.

**A second copy.** Another independent test found the same loss in the import of displaced rows, which had its own way to make room for a swap. That is gone, so such rows now take the same path and have the same limits. `displaced_rows_are_swapped_in_one_transaction_or_not_at_all` shows it.
