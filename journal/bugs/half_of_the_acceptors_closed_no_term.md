# Half of four acceptors could not close a term

**Found by** an independent test, run by a model.

**How it showed.** One voter of four was down, and another booted. Claims stopped until the first returned. The booted node answered no read either, since it [waited for saved claims](booted_node_lacks_saved_claims.md).

**Cause.** A closer needed answers from most of the runs that the term names, and two of those four had ended.

**Fix.** Half are enough. They meet every majority, so they hold each committed bundle, and no other can be committed once they have stopped.

**Test.** `handovers::one_of_four_voters_may_boot_while_another_is_down`, in the simulator.
