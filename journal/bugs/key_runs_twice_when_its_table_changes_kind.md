# A key runs twice if its table changes kind between the tries

**Found by** an independent test, run by a model.

**How it shows.** A keyed deposit ran on a plain table. The table was replaced by a linearizable one, and the retry ran again.

**Cause.** Each way that a write can take had its own memory of keys, and asked no other.

**Fix.** [One judge](../one-judge-of-keys.md) asks the other memories before a write runs.

**Tests.** In `retries::ways`: `no_key_runs_again_whichever_kinds_its_table_has_had_since`, `a_key_that_has_taken_one_way_is_refused_on_the_other_two` and `a_new_disk_runs_no_key_again_whose_table_has_become_linearizable`.
