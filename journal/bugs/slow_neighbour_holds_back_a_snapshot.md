# A neighbour with a thin link holds back a sound node's snapshot

**Found by** an independent test, run by a model.

**How it shows.** Two nodes of a region returned from a cut, and formed a chain. The link into the first fell to 2 Mbit/s. After 75 s the second had a fifth of the snapshot, beside three idle donors.

**Cause.** `Fetch::choose` puts a neighbour that is fetching ahead of every donor, and [nothing measures a source's rate](node_stays_with_a_slow_donor.md).

**This is open.** No fix has been tried.

**Test.** `known_issue_a_sound_node_fetches_at_the_pace_of_a_neighbour_with_a_thin_link`.
