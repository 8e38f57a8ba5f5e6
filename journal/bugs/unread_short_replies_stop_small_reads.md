# Many unread short replies get small reads refused

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it shows.** With a budget of 256 MiB, 250 HTTP/2 connections each leave 25 replies of 29 KB unread. Other clients' one-row reads are then refused.

**Cause,** by reading. They stay under both thresholds, 32 KiB and 32 replies. Nothing counts a connection's unread bytes.

**This is open.** No fix has been tried, and no test of the project shows it yet.
