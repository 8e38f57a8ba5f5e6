# A region that was stopped together exited with 0, with the only copies

**Found by** an independent test, run by a model.

**How it showed.** Seven of fifteen nodes lay behind a thin link with a backlog. All got SIGTERM, and exited with 0 within a second. No other node had any of 400 acknowledged rows. Five of nine that were cut off did the same.

**Cause.** Copies on stopping peers were enough if most members had one, or if six had and the voters had been reachable. [The last fix](seven_just_cut_off_stop_with_0.md) had kept both guesses. A reachable voter need not have fetched anything, and most members need not include most voters.

**Fix.** Without a running peer's word, status 0 needs most voters among the holders. The two guesses now only choose between 3 and 1, which both say to keep the directory. It costs a node that stops after the voters its status 0, and one behind a backlog waits for up to 45 s.

**Test.** `nodes_that_stop_together_do_not_vouch_for_a_write_that_most_voters_lack`.
