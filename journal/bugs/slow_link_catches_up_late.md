# A node catches up late over a very thin link

**Found by** an independent test, run by a model.

**How it showed.** A node missed 750 rows of 4 KB, and returned over a link of 2 Mbit/s, which carries them in 12 s. It took 32 to 40 s in 8
of 8 runs, and received 7 to 9 MB.

**Cause.** Not traced. The bytes suggest that pulls are repeated while their answers are still on the way.

**Open.** No fix has been tried. `known-issues/slow_link_catches_up_late.py` shows it, and is expected to fail. Its first run took just over
30 s.
