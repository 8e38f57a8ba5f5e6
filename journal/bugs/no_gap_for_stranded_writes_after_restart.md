# A feed gave no gap for writes that the fleet never heard of

**Found by** an independent test of the clients, run by a model.

**How it showed.** A node restarted while cut off, sent a write to a consumer, and was lost. The consumer resumed elsewhere and got no gap. Without the restart it got one.

**Cause.** A cursor was judged only by the runs that the node knows, and the restart began one that no peer ever saw.

**Fix.** A cursor now ends with a time by which all its runs had begun. A run that is still unknown once history is sealed past that time counts as lost. 0.4.0 ignores the added bytes.

**Failed attempt.** We first took the stream's start for that time. Our test passed, but the finder's script did not: it resumed after an idle fleet's last seal.

**Cost.** The gap waits for the next seal, and cursors are 12 characters longer. A cursor that has passed through 0.4.0 has no time, and is not judged so.

**Test.** `a_cursor_that_covers_a_run_which_the_fleet_never_heard_of_meets_a_gap`. It fails without the fix.
