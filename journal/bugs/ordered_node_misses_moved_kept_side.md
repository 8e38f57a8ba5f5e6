# An ordered node waits if the whole kept side moves

**Found by** an independent test, run by a model.

**How it shows.** The kept side of a fork restarts at new addresses during the snapshot. The nodes that were ordered over then answer nothing, for 60 s to over 200 s.

**Cause,** by reading. They look for that side at its old addresses.

**This is open.** No fix has been tried, and no test of the project shows it yet.
