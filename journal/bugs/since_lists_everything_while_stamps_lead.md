# `history --since` listed older writes while stamps lead

**Found by** an independent test of [the fix that caused it](one_wrong_clock_wipes_all_history.md), run by a model.

**How it showed.** A wrong clock had moved stamps two hours ahead. `since=5s` then listed a write of 25 s ago.

**Cause.** The age was taken from the time of day, and compared with stamps. 0.4.0 took it from the stamps, and so left out recent writes from before the leap. An age in `until` was still taken from the stamps, and was wrong on both sides of the leap.

**Fix.** Each node notes in `history/runs` when its stamps leapt, and how far. From that it works out the time of day of each of its writes, and compares an age with that. A date is still compared with the listed times, which are those of the stamps.

**Not chosen.** The node that is asked could turn the age into a stamp. But it may have been down or cut off at the leap, or have joined later.

**Limits.** The question that carries ages needs format 5. A write that was stamped by its own node's fast clock counts as made when that clock was put right. One from just after a leap can look up to two seconds younger than it is.

**Tests.** `clocks::an_age_is_counted_by_the_time_of_day_while_stamps_lead`, and `a_stamp_tells_its_time_of_day_before_during_and_after_leaps`.
