# A node in a renamed directory deleted its own mark

**Found by** an independent test, run by a model.

**How it showed.** It had been stopped for an hour. Out of reach of most voters, it then answered nothing.

**Cause.** A start removed the marks of deserted fleets before it added its new path to its own fleet's roster.

**Fix.** A start never takes its own fleet for deserted.

**Test.** `a_start_in_a_renamed_directory_keeps_its_own_fleets_marks`.
