# The last nodes of 0.4.0 never learnt that they had left

**Found by** an independent test, run by a model.

**How it showed.** They left one upgraded node, got 500 after 25 s, and went on answering a deleted row after `wait` had succeeded.

**Cause.** With them retired, the new format was due at once. A leaver pulls its decree, but drops every summary in a format that it does not know.

**Fix.** No voter proposes a format until a seal has followed the leaving of a member of an older release, and 30 s more have passed. That is longer than the leaver goes on asking.

**Cost.** The format comes about half a minute later in that case.

**A second fix.** A node of 0.4.0 that was cut off for all that time, or was retired, still answered old rows after it returned. It can read no summary or snapshot of format 5. But it does give up its member on a refusal in the handshake, so its peers now refuse it there, once it has [shown that it has not forked](fork_across_formats_cannot_be_mended.md). An upgraded program shows more in its handshake, and is let in.

**Since then.** Both fixes now serve 0.5.0 at the switch to format 6. Its handshake shows its decrees, so the judge alone can tell whether it has forked. Meshrow [no longer runs beside 0.4.0](../old-releases.md).

**Tests.** `the_last_nodes_of_the_previous_release_learn_that_they_have_left` and `a_retired_node_of_the_previous_release_stops_answering_once_it_meets_the_newer_format`, in `crates/meshrow/tests/upgrade/`.
