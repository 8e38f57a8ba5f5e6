# Paused subscribers slowed all reads

**Found by** an independent test, run by a model.

**How it showed.** With two small writes a second, 5,000 paused subscribers cost two cores. The slowest hundredth of other clients' reads went from 2–6 ms to 240–340 ms. [An earlier fix](slow_reader_is_told_it_is_current.md) brought it in, and no release has it.

**Cause.** While it owed a boundary, each listener woke every 50 ms and asked the kernel two questions, on the threads that serve reads.

**Fix.** The time between looks is half the age of the oldest unread line, from 50 ms to 1 s. The listener sleeps until then.

**Cost.** A reader that resumes after a long pause may be told for one more second that it is behind.

**Test.** `a_paused_client_is_seldom_looked_at` in `crates/live/src/unread.rs`.
