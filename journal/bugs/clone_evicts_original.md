# A clone took its member's place, and the intact original's writes were stranded

**Found by** an independent test of membership, run by a model. The manual had listed it as a limit.

**How it showed.** A node was cut off and confirmed a write. An image of its disk booted at another address. After the heal the original started again from a snapshot, without that write.

**Cause.** Three seconds of silence at the old address counted as a move. The clone's start ended the original's run, and seals then waited only for the clone.

**Fix.** No silence shows that an original is gone, and neither does a refused connection, since it may only be stopped. Its writes are safe only while seals wait for it,
so the clone needs another id. A disk at another address now joins as a new member and keeps its data, as a copied directory does. It stays the member only if
[the mark](known_rolled_back_disk.md) covers it and no other process holds that mark, if its fleet has no other member, or with `--trust-disk`.

It takes the new id only once a majority of the voters is seen to run. Until then the flag can still keep it the member, which a fleet that is renumbered at once needs.
It then proposes to take the old member's seat, or three voters that move in turn would stop at the second. We did not let it replace the old member, since that is retired after an hour.

The simulator found two mistakes in the first version. A waiting disk advertised its unsent writes and refused to serve them, so starting peers waited for ever.
And a voter that had not yet noticed the old member's silence gave it its seat back.

**Cost.** A disk that has really moved leaves its old member behind. Pruning, `wait` and `verify` wait for that until an operator retires it.
A renumbered fleet, and the only voter of a fleet of two, answer nothing until they are started with `--trust-disk`.

**Tests.** `images::a_clone_that_boots_while_its_original_is_away_costs_it_no_write` on real processes. In the simulator,
`doubles::images::a_clone_costs_its_original_no_write_whether_that_is_cut_off_or_stopped` and `voters_that_move_one_after_another_keep_their_unsent_writes_and_go_on_deciding`.
