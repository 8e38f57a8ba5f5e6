# A follower stayed behind a thin link

**Found by** an independent test, run by a model.

**How it showed.** It was a minute stale, and had never asked its fresh second upstream.

**Cause.** It looked only when a beat came, and a stream with a backlog brings none.

**Fix.** It also looks after whole batches. A timer could drop a long batch half read, again and again.

**Test.** `it_leaves_a_stream_whose_backlog_lets_no_beat_through`.
