# Queued undos ran after their token had been removed

**Found by** an independent test, run by a model.

**How it showed.** While a member was down, each undo took 5 seconds. Those in the queue went on deleting rows long after a reload had removed their token.

**Cause.** They queued on the node that made the transaction, with a copy of the caller that no reload marks.

**Fix.** The node that took the requests sends each member one undo at a time, and checks the token when the turn comes. An undo that has been sent has begun. It runs to its end, even if it must first wait for undos that other nodes sent.

**Test.** `undos_that_wait_their_turn_do_not_run_once_their_token_is_removed`.
