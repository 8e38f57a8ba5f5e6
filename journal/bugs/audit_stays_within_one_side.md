# The audit compared only within one side

**Found by** CI, where `both_halves_refuse_the_table` failed once.

**How it showed.** Two of four nodes had the same wrong rows. All four served the table with health 200 for as long as the test waited, and no log had a word of the audit.

**Causes.**

- Each node kept one random peer for ten minutes. Now and then the sound nodes had drawn each other, and so had the damaged ones. A restart or a cut made that likelier, since a node stayed with whichever peer had answered.
- The next peer was always of the node's own region, if that had three members. So damage that a whole region shared was never found.

We first suspected a census that never ends, or prune points that differ. But a census logs a warning before it begins, and there was none.

**Fix.** The members [form a ring](../audit.md#whom-to-compare-with), and each pass starts at the next member again.

**Tests.** `halves_that_have_compared_only_among_themselves_refuse_the_table_once_they_meet` and `damage_that_a_whole_region_shares_is_found` each failed three times of three before. `one_pass_crosses_between_any_two_sides_whatever_cut_came_before` tries every split of up to seven members.
