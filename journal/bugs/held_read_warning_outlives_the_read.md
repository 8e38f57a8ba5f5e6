# The warning of a held read outlived the read

**Found by** an independent check of recorded histories, run by a model.

**How it showed.** A program held a read of `data.db` during heavy writes, and closed it. Under light writes, status went on saying that a read "has been open", once for 210 s.

**Cause.** The node looked again only after 6,000 more pages had been written.

**Fix.** While a read holds the WAL, the writer also looks every 2 s.

**Test.** `the_warning_of_a_held_read_ends_with_the_read_though_nothing_more_is_written`.
