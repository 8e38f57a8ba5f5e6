# The replay of a second copy lost writes in three more ways

**Found by** an independent test, run by a model, of [the last fix](sound_copy_undoes_a_later_write.md).

**How it showed.** A damaged copy of some writes was replayed by force, and then a sound one.

- If the first had left a transaction out whole, the second overwrote what clients had since written to its rows.
- If the damaged node had itself overwritten a transaction, the second brought back the old value or the deleted row.
- If a row that was left out was replayed later, the second emptied its list and left the wrong value.

**Cause.** The second replay guarded only the writes that the first had named, and took any other transaction for a client's. But a list lacks what was overwritten, and no span is named twice.

**Fix.** [One rule](../replay-record.md#a-damaged-copy-and-a-sound-one) replaces the cases. A damaged replay stands for all that its node may have held, and no replay passes for a client's write.

**A wrong guess.** We thought that the list knew all the origins that its node had held. For a damaged file it knew only those with a listed write. The salvage now reads them from that file's fleet state, and takes all of the fleet's origins if it cannot.

**The same mistake elsewhere.** A discard of a row that was left out told the fleet to discard its whole transaction. So the sound copy went, with the right values of its other rows. Such a discard now changes only its own list.

A sound copy could also write an old value over the right one, while the later transaction that would restore it stayed listed. A cell that has its last value is no longer written.

**Cost.** A row that a replay has left out needs the log back to that replay, as any second copy does. Otherwise it stays listed, to be written by hand.

**What remains.** If the damaged file's fleet state is unreadable too, it does not stand for a run that the fleet has never heard of, unless it lists a write of that run. Nor does a file that an earlier release has salvaged.

**Tests.** `shared_lists::orders` tries five orders of replays with three kinds of copies. Each has a row for every mix of history, damage, later write and client's write. See also `a_damaged_copy_stands_for_an_origin_of_which_its_list_has_no_write`.
