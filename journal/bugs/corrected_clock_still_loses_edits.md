# An older edit won long after a fast clock was put right

**Found by** an independent test that staged public bug reports about similar systems, run by a model.

**How it showed.** A founder's clock had been three days fast. Later, with every clock right, a node rebooted while cut off, and its older
edit beat a newer one.

**Cause.** A starting node took its newest stamp for the last time of day that it knew. Its right clock was over 48 hours from that, so it
counted on from the stamp at full speed, while the fleet's stamps ran at half speed.

**Fix.** The newest stamp and the saved level give a range for the time of day at which the stamp was made. A clock is believed within 48
hours of that range, and the level is then resumed however far ahead it is.

**Test.** `clocks::a_right_clock_that_reboots_cut_off_keeps_edits_in_order_however_far_stamps_are_ahead` in the simulator, for three days
and for a year. It fails without the fix.
