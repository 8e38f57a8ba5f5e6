# A follower's digest differs at format 5

**Found by** an independent test, run by a model.

**How it showed.** While a member still ran 0.5.0, a follower's hash of the schema differed from its upstream's. Its rows were right.

**Cause.** A follower always writes the guards of format 6.

This release no longer runs beside 0.5.0. So it now takes a fleet of an old format that was upgraded with a stop, and lasts until its last member has started or is retired.

**Fix.** None, since that code would serve only such a fleet. Passing the fleet's format is not enough: the follower would also have to write them again when that rises, with no change to the catalog.

**Test.** `known_issue_a_copy_has_the_guards_of_format_6_in_a_fleet_of_format_5`.
