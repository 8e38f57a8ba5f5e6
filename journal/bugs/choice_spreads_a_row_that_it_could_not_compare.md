# `choose` spread a wrong row that it could not compare

**Found by** an independent test, run by a model.

**How it showed.** A node with a damaged row lacked a recent write to it. `meshrow choose` exited with 0, and left the row there. That node then gave its rows to others, so four of six ended wrong.

**Cause.** The choice used the audit's comparison, which gives up on such a row after three looks, since a later pass will return to it. The choice took that for equal.

**Fix.** The comparison returns the rows that it could not settle. A choice looks at them until each has proved equal or wrong, and otherwise fails for that node, which then gives its rows to none.

**Test.** `a_node_that_lacks_a_write_to_its_wrong_row_has_not_taken_the_chosen_rows`.
