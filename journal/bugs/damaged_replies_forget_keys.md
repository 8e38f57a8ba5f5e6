# A node with two damaged files ran a keyed write again

**Found by** an independent test, run by a model.

**How it showed.** `data.db` and `replies.db` were both damaged after the log was cut. The node repaired itself as the same member, and ran a retry.

**Cause.** The repair took keys only from the node's own files, though its snapshot listed them.

**Fix.** The repair adds the member's listed keys that it lacks, as older than all its replies.

**Still open.** A key that has also left the fleet's list runs again.

**Test.** `retries::a_node_that_has_lost_both_copies_of_its_keys_takes_them_from_the_list`. `known_issue_a_key_runs_again_if_both_copies_are_damaged_and_it_has_left_the_list` shows what is open.
