# An update waits while its row would merge past 1 GB

Open. Found by a model's reading of the code, and shown in a test of the store. It was not staged on real processes.

**How it shows.** A node can write a row of 64 MiB at most. But 15 or more nodes can each fill another column of one row at once. The update that would take the row past
1 GB cannot be applied, and its origin's later writes wait behind it. Health fails and names it. Once the row is deleted on that node, the update applies. Nothing is lost meanwhile.

**Cause.** SQLite cannot store a larger row.

**Why it is open.** Which update fails depends on the order of arrival, so skipping it would let nodes differ. Choosing columns to drop by a rule would change the conflict rule.

A lack of memory holds nothing for good. The memory budget does not apply to peers' transactions, and one that the system denied memory is tried each time that it comes.

**Test.** `known_issue_that_an_update_is_held_while_its_row_would_merge_past_1_gb` in the store's suite is expected to fail. It takes two minutes, and so runs only with `--ignored`.
