# Listing stranded writes erased them

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A retired node came back with 20 unsent writes. One `meshrow stranded list` during its snapshot's install left none of
them, in the list or anywhere else.

**Cause.** Every `stranded` command first forgot the transactions that the node's ledger held, taking them to have reached the fleet. A
returning node saves `stranded.db` before it gives up its old ledger, so for the whole install that ledger held all of them.

**Fix.** Only a node that answers clients forgets anything, and it reads the file before it reads its state and its ledger. The count at a
start goes through the same code. `stranded discard` now needs a node that takes writes, as `replay` does, so it cannot discard what an
install is just adding. It costs nothing.

**Test.** `stranded::listing_while_the_node_takes_its_snapshot_erases_nothing` in the `node` suite. It fails on the release before.
