# A follower's digest differs at format 5

**Found by** an independent test, run by a model.

**How it showed.** While a member still ran 0.5.0, a follower's hash of the schema differed from its upstream's. Its rows were right.

**Cause.** A follower always writes the guards of format 6.

**Fix.** None yet. Passing the fleet's format is not enough: the follower would also have to write them again when that rises, with no change to the catalog.

**Test.** `known_issue_a_copy_has_the_guards_of_format_6_in_a_fleet_of_format_5`.
