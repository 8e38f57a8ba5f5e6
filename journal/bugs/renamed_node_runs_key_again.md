# A renamed node ran a keyed write again after a rollback

**Found by** an independent test, run by a model.

**How it showed.** A node used a key under one name, took another, and went back to an earlier image. It caught up by a snapshot, and ran the retry.

**Cause.** From format 5 on, the fleet lists keys by their node's name. The node tried only its name in the image and its latest one.

**Fix.** A change of name adds an entry to the list, under the member's id, with the old name's hash. It is newer than the keys under that name, so it outlasts them. Listing each key under both would have halved the list.

**Test.** `retries::a_rolled_back_node_knows_the_keys_that_it_used_under_another_name`.
