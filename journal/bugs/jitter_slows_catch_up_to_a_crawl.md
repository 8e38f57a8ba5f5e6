# Jitter slowed catch-up to a crawl

**Found by** an independent test, run by a model.

**How it showed.** Between two regions, the delay wandered by up to 60 ms. On an idle link where TCP got 33 Mbit/s, catch-up used 0.2, and never recovered.

**Cause.** The governor took any one sample of over 25 ms for its own queue. Its way out excused only the least delay of 3 s, which was zero.

**Fix.** A delay that leaps and drops is no queue of paced senders, and is excused. [The journal](../wandering-delay.md) has the designs that failed.

**Tests.** `a_delay_that_wanders_does_not_starve_bulk` and `a_short_transfer_gets_half_of_a_link_whose_delay_wanders`. `flows_from_near_and_far_do_not_take_each_others_queue_for_the_paths_own` guards the other side.
