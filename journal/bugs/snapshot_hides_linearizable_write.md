# A block's snapshot hid an acknowledged linearizable write

**Found by** [an independent reading](../independent-checks.md), and shown on real processes in 12 of 12 tries.

**How it showed.** Under `REPEATABLE READ` or `SERIALIZABLE`, a block's reads share the snapshot of its first statement. If that was `SELECT 1`, or read a plain table, it had not waited for the leader. A later read of a linearizable table did wait, and then read the old snapshot. So on a node that lagged, it missed a write that had been acknowledged before `BEGIN`, even at the level `linearizable`. A block that went on to write such a table was safe, since the leader ran it again.

**Fix.** A block's first wait ends its snapshot, as a new `meshrow.after` already did. Earlier results are checked on the next one, and give `40001` if they differ. To do so after every wait would fail any block that reads a busy row twice.

**Test.** `linearizable::a_snapshot_from_an_earlier_statement_hides_no_acknowledged_write`, among the PostgreSQL port's.
