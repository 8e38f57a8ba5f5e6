# A sound node refused its table for good after a tie

**Found by** an independent test, run by a model.

**How it showed.** A sound node and a damaged one were cut off together, and both refused the table. The damaged machine was turned off before the heal. The sound node then had four of five members on its side, and still refused.

**Cause.** A recount lifted a refusal only while the other side still answered. A difference that had merely ended proved nothing, since a write may have mended just that one of several wrong rows.

**Fix.** A refusal is *tentative* if members that were silent could have turned its count. Once a majority has the row, the node compares the whole table with a member on its side. If every row is equal, it serves the table again. If one differs, it counts the sides of that row instead. A node that had lost against most members still waits for the operator.

**An option that lost.** The node could remember its row's hash from the tie. But a row that damage has removed has the same hash once a client deletes it.

**Test.** `a_tie_ends_though_the_other_side_has_gone_unless_another_row_differs`.
