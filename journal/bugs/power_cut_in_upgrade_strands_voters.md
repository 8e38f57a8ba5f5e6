# Voters never served after a power cut during an upgrade

**Found by** an independent test, run by a model.

**How it showed.** In a fleet of format 4, seven voters lost power while two other members ran on. Four returned, and the slower ones gave 503 for good.

**Cause.** Before format 5, a peer counted as booted only until it was proven. The running members proved the first voters at once.

**Fix.** A node says whether it has booted in every format, in two bytes at the end of its reply to a starting node. Version 0.4.0 ignores them.

**Still open.** A proven peer of 0.4.0 does not count as booted, so the last voter of a bare majority waits for one more, or for `--trust-disk`. Counting such peers would let an image show deleted rows.

**Test.** `booting::mixed::a_bare_majority_of_upgraded_voters_serves_after_a_power_cut`. `known_issue_a_booted_voter_waits_if_the_rest_of_a_bare_majority_is_proven_and_not_upgraded` shows what is open.
