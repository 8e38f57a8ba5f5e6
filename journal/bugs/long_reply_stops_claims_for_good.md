# A long reply stops all claims and schema changes for good

**Found by** an independent test, run by a model, and by a review of the code by a model.

**How it shows.** With one voter down, a keyed write to a linearizable table got `unknown_outcome`. From then on no claim or schema change passed, even after a restart of every node. Three requests did it: 5,000 statements that returned only column names, one whose error quoted 10 MB, and a pair that kept to every limit but returned control characters.

**Cause.** The limits counted values, and a bundle carries its outcome as JSON. Names and errors were not counted, and JSON makes a control character six bytes. The leader saved a bundle, or a tail of two, that no frame had room for. Every message that could close the term had to carry it.

**Fix.** [Each limit comes from the frame's size](../frame-bounds.md). The leader measures a transaction's encoded changes and results before it keeps them, cuts an error to 4 KiB, and counts names. A closer catches up before it joins tails that would not fit. A fleet that is already stuck goes on once it is upgraded. Counting names alone was the first idea, and the pair of legal writes showed that it was not enough.

**Tests.** `linearizable::sizes::no_reply_is_so_long_that_it_stops_later_claims`. In the simulator's `terms`: `a_closer_catches_up_rather_than_join_tails_that_no_frame_has_room_for`, `a_saved_bundle_that_could_reach_no_other_acceptor_is_forgotten` and `a_leader_offers_no_bundle_that_would_keep_its_term_from_closing`. `a_saved_value_that_could_reach_no_other_voter_is_forgotten`.
