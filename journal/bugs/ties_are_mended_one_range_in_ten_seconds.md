# Ties were mended at one range in ten seconds

**Found by** an independent test, run by a model.

**How it showed.** Of 40 wrong rows spread over 100,000 on one node of a pair, 30 were still served after 75 s.

**Cause.** The node read its log for one range of 4,096 rows, and then rested for 10 s.

**Fix.** It does not rest after a reading that mended rows.

**Cost.** It reads the log once for each damaged range, on the audit's thread. A tie that its log cannot break still brings the rest, and so delays the others.

**Replaced.** [The audit now only detects](../audit.md), and reads no log.
