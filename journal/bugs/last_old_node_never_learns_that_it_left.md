# The last nodes of 0.4.0 never learnt that they had left

**Found by** an independent test, run by a model.

**How it showed.** They left one upgraded node, got 500 after 25 s, and went on answering a deleted row after `wait` had succeeded.

**Cause.** With them retired, the new format was due at once. A leaver pulls its decree, but drops every summary in a format that it does not know.

**Fix.** No voter proposes a format until a seal has followed the leaving of a member of an older release, and 30 s more have passed. That is longer than the leaver goes on asking.

**Cost.** The format comes about half a minute later in that case.

**What remains.** A leaver of 0.4.0 that is cut off for all that time answers old rows until it is stopped or upgraded. Its leave reports a failure.

**Test.** `the_last_nodes_of_the_fourth_release_learn_that_they_have_left` in `crates/meshrow/tests/upgrade.rs`.
