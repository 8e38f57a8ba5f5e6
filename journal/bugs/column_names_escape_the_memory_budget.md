# A transaction's column names count towards no limit

**Found by** an independent test, run by a model.

**How it shows.** On a node with a budget of 256 MB, 20,000 lookups in a table of 1,000 columns took over 1 GB, though they found nothing.

**Cause.** Each statement's result has a copy of its column names, and only values were counted.

**Fix.** Names count like values, both towards the limit on results and towards the budget.

**Tests.** `budgets::the_names_of_a_transactions_columns_count_as_its_results`.
