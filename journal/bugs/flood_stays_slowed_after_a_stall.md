# Heavy clients stayed slowed for seconds after peers had paused

**Found by** [a slow run of the benchmark](../last-tenth.md#why-one-run-took-only-46000-rows-a-second).

**How it showed.** Three of four nodes paused for 0.4 s. The fourth cut its clients to 6% of its writer, and took 2.5 s to lift that limit.

**Cause.** The throttle took the stall for the peers' speed, and then grew as warily as if it had never seen them do more.

**Fix.** It remembers their best rate of the last 5 s. While they keep up, it doubles towards that rate about once in each round trip.

**Cost.** Peers that really have become slower are tried too hard for those 5 s. In the test's model, with a round trip of 250 ms, a write then waits there for up to 430 ms, against 190 before. With 100 ms, it is 250 against 100.

**Tests.** `a_flood_is_not_slowed_after_its_peers_have_made_up_for_a_stall` fails without the fix. `peers_that_stay_slower_than_they_were_keep_a_short_queue` bounds the cost.
