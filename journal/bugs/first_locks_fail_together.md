# A fleet's first locks fail if they start together

**Found by** an independent test, run by a model. 0.6.0 has it too.

**How it showed.** Twelve `meshrow lock --wait` started at once in a new fleet. Some exited with 1, and never ran their command.

**Cause.** Each creates the table of locks. A claim that meets a schema change is refused, to be sent again, and `lock` took that for a lasting error.

**Fix.** It tries again, when it takes a lock and when it frees one.

**Test.** `a_fleets_first_locks_can_start_together`. It rests on a race, so it does not fail every time without the fix.
