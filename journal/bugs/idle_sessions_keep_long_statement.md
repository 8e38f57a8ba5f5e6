# Idle sessions keep their last long statement

**Found by** an independent test, run by a model.

**How it shows.** With a budget of 256 MiB, 800 PostgreSQL sessions each run an unnamed statement whose text is 60 KB, and then idle. The node holds 164 MiB, and large work gets `overloaded`. Small reads still work.

**Cause.** A client may bind its unnamed statement again, so the session keeps both its text and its translation.

**This is open.** An idle session could drop the translation, and make it again when asked. The text would have to go to a file.

**Test.** `known_issue_that_idle_sessions_keep_their_long_unnamed_statements`.
