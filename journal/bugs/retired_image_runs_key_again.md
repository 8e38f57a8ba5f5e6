# A retired member's image ran a keyed write again

**Found by** an independent test, run by a model.

**How it showed.** A node confirmed a keyed write under 0.4.0, and was retired. An image from an earlier run booted with the new program, and ran the retry.

**Cause.** A snapshot gave keys back only if it showed a run that the disk lacked, and it shows none of a retired member.

**Fix.** A retired member always takes the keys that the snapshot lists for it.

**Cost.** As in 0.4.0, an intact member that was retired while it took many keyed writes can [take back aged keys](snapshot_evicts_latest_keys.md) in place of replies.

**Test.** `booting::mixed::a_retired_image_knows_the_keys_that_it_used_before_the_upgrade`.
