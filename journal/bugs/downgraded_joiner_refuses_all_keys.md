# A node refused all new keys after a downgrade

**Found by** an independent test, run by a model.

**How it showed.** An upgraded node joined a fleet of format 4, lost power, ran 0.4.0 and was upgraded again. It then gave 409 for every new idempotency key.

**Cause.** Version 0.4.0 replayed the note of the first start as a reply under the empty key, which means that keys were forgotten.

**Fix.** That note is written only from format 5 on. Before that, the list has no names to take keys from.

**Test.** `a_first_start_has_no_note_while_an_earlier_release_may_replay_it`.
