# An update of the key alone locked nothing

Found by an independent test of the PostgreSQL port, run by a model.

**How it showed.** Two transactions each locked a customer with `UPDATE customers SET id = id`, counted its seats and added one. Both committed.

**Cause.** Capture sent a key column only if its spelling differed from the local row's. An update that assigned nothing else
had no effect, so it left no version on the row, and the check for a rival at the commit had nothing to look at.

**Fix.** A key column is sent whenever it was assigned. It is left out only if its value has a single spelling and the update has another
cell. Older nodes already apply such cells.

**Cost.** `SET id = id`, and a `REPLACE` that finds its row in a table of only a key, are now real writes that peers get.

**Test.** `each_kind_of_statement_ships_the_effects_that_the_manual_states` in the store's suite.
