# The sound members could all leave a damaged one behind

**Found by** an independent test, run by a model.

**How it showed.** Of three nodes, one had lost a row and refused its table. The other two left in turn, or stopped with status 0, and were told that their directories could go. A confirmed row was then on no member.

**Cause.** A node looked only at its own refusals. It did not know of anybody else's.

**Fix.** A node that refuses a table tells every member so, and repeats that every few seconds. Meanwhile no voter leaves, or exits with 0. If all voters refuse, that holds for every node.

**Options that lost.** Holding back every member would stop a large fleet from scaling for one damaged node. Holding back only the last sound one lets two leave together, each counting on the other. Asking all members at each stop would make every stop wait for those that are down.

**Cost.** One small message to each member for each recount, from format 7 on. A voter cannot leave until the operator has chosen, or until 30 s after the damaged node has gone.

**What remains.** A voter knows only what it has heard. It may go in the first seconds after its own start, or while the damaged node is down or cut off. It still needs a running peer to take over, so the last sound member is lost only if that peer is the damaged one, and has yet to speak. `known_issue_a_voter_that_has_started_while_the_refusing_member_is_down_is_let_go` shows the gap in what it knows.

**Test.** `no_voter_is_let_go_while_another_member_refuses_a_table`.
