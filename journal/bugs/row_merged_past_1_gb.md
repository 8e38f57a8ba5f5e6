# An update waits while its row would merge past 1 GB

Found by a model's reading of the code, and shown in a test of the store. It was not staged on real processes.

**How it shows.** A node can write a row of 64 MiB at most. But 15 or more nodes can each fill another column of one row at once. The update that would take the row past
1 GB cannot be applied, and its origin's later writes wait behind it. Health fails and names it. Once the row is deleted on that node, the update applies. Nothing is lost meanwhile.

**Cause.** SQLite cannot store a larger row.

**Rejected.** Which update fails depends on the order of arrival, so skipping it would let nodes differ. Choosing columns to drop by a rule would change the conflict rule.

A lack of memory holds nothing for good. The memory budget does not apply to peers' transactions, and one that the system denied memory is tried each time that it comes.

**Fix.** A table's columns share 900 MB equally, and a node refuses a client's value that is over its share. Up to 13 columns that is more than the 64 MiB that a row may have anyway.

**What is left.** A row that is already near 900 MB can still pass 1 GB if columns are added, and filled by nodes that have seen none of its long values. So can one that earlier releases fill.
Shares that fall with a column's position would close the first gap, but would give a table's later columns far less than an equal share.

**Test.** `a_value_may_take_only_its_columns_share_of_the_largest_row`, in the store's suite. `known_issue_that_added_columns_let_a_row_merge_past_1_gb` shows that the shares can add up to more, and is expected to fail.
