# Beside a copied node, an undo said that history had expired

**Found by** an independent test, run by a model.

**How it showed.** A node joined from a copy of a running node's directory. Undos of the original's new writes then got 410, and `history` listed its earlier writes as the copy's.

**Cause.** The copy's history claims the original's origin. The search for the holder believed the first member that claimed the origin and lacked the transaction.

**Fix.** History has expired only once every member that could hold it has answered. The member that made the transaction is preferred, and a listing leaves out a copy's entries of another member's origin.

**Limits.** Once that origin is closed, the fleet forgets whose it was. A listing may then name either node.

**Test.** `a_copy_of_a_running_nodes_history_hides_none_of_its_transactions`.
