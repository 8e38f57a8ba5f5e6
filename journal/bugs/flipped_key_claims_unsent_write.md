# A flipped key refused a write that was never sent

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** One bit of `data.db` turned a copy of the idempotency key `order-1002` into `order-1003`. After the rebuild, the client's next
write had that key. It was told that the write had been committed already, and it never ran. No release did this.

**Cause.** [A rebuild](rebuild_forgets_idempotency_keys.md) took every copy of a key that it could read from the damaged file, in the belief that a
wrong key does no harm. Keys that count up differ by one bit.

**Fix.** The file has each key in its row, its index and its note. A copy that the other two outvote is left out. Where damage leaves no two that
agree, all are still taken, since a forgotten key runs a retry twice.

**Test.** `damage::salvage::a_flipped_key_refuses_no_write_that_was_never_sent` fails without the fix.
