# A round trip that was slow one way moved a node's time of day

**Found by** the test of the lag alert, which failed in about 1 run of 20.

**How it showed.** After a link's delay jumped to 1.2 s, `meshrow_lag_seconds` read 0.6 s, and the alert stayed silent.

**Cause.** A node assumed that a peer had read its clock halfway through a ping's round trip. One that spanned the jump was 0.6 s off, and two of those overruled a right clock.
Later trips took over 2 s and were ignored, so the error stayed for two minutes. It moved the node's stamps too. A process that stalls during a ping gives the same reading.

**Fix.** A trip of over half a second only bounds the peer's clock. If those bounds roughly allow the last reading, or else the node's own time, that moves no further than it must.

**A wrong remedy** was to let the test accept the alert at either end of the link. That is undone.

**Cost.** If all of a node's round trips take over half a second, its clock is overruled only once it is off by half a trip and a quarter of a second. That was half a second before.

**Test.** `a_round_trip_that_is_slow_one_way_moves_no_time_of_day` is 600 ms off without the fix.
