# Idle sessions keep their last long statement

**Found by** an independent test, run by a model.

**How it shows.** With a budget of 256 MiB, 800 PostgreSQL sessions each run an unnamed statement whose text is 60 KB, and then idle. The node holds 164 MiB, and large work gets `overloaded`. Small reads still work.

**Cause.** It has not been traced. Each session probably keeps its unnamed statement, at about 160 KB.

**This is open.** No fix has been tried, and only the finder's script shows it.
