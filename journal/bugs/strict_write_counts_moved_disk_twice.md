# A moved disk counts as both copies of a strict write

**Open.** Found by an independent test of recorded histories, run by a model. No fix has been tried.

**How it shows.** A strict write waits for its second copy. The peer that has the first boots at another address, joins as a new member, and confirms it again. The second release did not do this.

**Cause, by reading.** `Engine::on_holding` drops an earlier holder only if it has the same id or address, or has left. A disk that joins anew has a new id and address, and its old member stays. Dropping every answer from before the new holder was admitted should mend it.

**Test.** `known-issues/strict_write_counts_moved_disk_twice.py` is expected to fail.
