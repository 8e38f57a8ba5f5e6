# A moved disk counted as both copies of a strict write

**Found by** an independent test of recorded histories, run by a model.

**How it showed.** A strict write waited for its second copy. The peer that had the first booted at another address, joined as a new member, and confirmed it again. The second release did not do this.

**Cause.** An earlier holder was dropped only if it had the same id or address, or had left. A disk that joins anew has a new id and address, and its old member stays.

**Fix.** When a member answers that was admitted after the question was first sent, the count starts again under a new ticket. Only dropping the earlier answers would still let a delayed one count.

**Cost.** One more round trip for a strict write that a newcomer answers, if it was already waiting when that joined. A holder that has answered and then gone down no longer counts for such a write.

**Test.** `strict::a_peer_that_boots_at_a_new_address_while_a_strict_write_waits_is_one_copy`, on real processes. The simulator's strict writes time out before a disk can move.
