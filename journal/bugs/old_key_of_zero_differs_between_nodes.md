# A key of `0` that 0.3.0 wrote over `-0.0` differed between nodes

**Found by** reading.

**How it showed.** After an upgrade, the origin still had `0` and its peers `-0.0`.

**Cause.** 0.3.0 did not send the new spelling, and the fix in 0.4.0 reached only later writes.

**Fix.** The switch to format 6 converts `-0.0` in columns of integers on every node. Where a difference remains, the audit refuses the table until the user [chooses a side](../../docs/operating/recover.md#rows-that-differ).

**Since then.** The audit no longer mends, and the switch to format 6 converts each such `-0.0`.

**Test.** `views::an_upgrade_gives_all_nodes_one_spelling_of_a_key_of_zero_and_of_their_schema`, in `crates/meshrow/tests/upgrade/`.
