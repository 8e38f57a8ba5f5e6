# `member retire a b --force` failed halfway, and its repeat retired a running node

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Empty replacements of both were waiting. The first retirement admitted them, so the second name fitted two members. In the repeat, the first name meant the replacement.

**Cause.** Each name was looked up only when its turn came.

**Fix.** The command turns the names into ids before the first retirement. The node refuses that one if any of the names fits two members, since only it knows of replaced ones.

**Test.** `names_mean_the_members_that_had_them_when_the_command_began` fails without the fix.
