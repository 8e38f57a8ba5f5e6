# A sound copy undid a later write that only the damaged one had

**Found by** a model, while it read the code for [another fix](partial_replay_drops_another_copys_row.md).

**How it showed.** Two retired nodes held an insert, and one of them then updated that row. That one's file was damaged, and it replayed both writes by force. The other's forced replay of the insert put the old value back.

**Cause.** A sound copy took every difference from the damaged copy's replay for damage.

**Fix.** The first replay names the latest write that it took from each origin. If the second node lacks one, a difference may be that write's. Its transaction then stays listed, even with `--force`. The first replay is one transaction, so nothing says which of its cells came from which write.

**Cost.** In that case a value that really was damaged must be mended by hand.

**Test.** `a_sound_copy_does_not_undo_a_later_write_that_only_the_damaged_one_had`.
