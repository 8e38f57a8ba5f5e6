# An old image of a retired member took 22 s to step down

**Found by** the simulator, once in 3,000 seeds.

**How it showed.** One donor was alive, and many members were dead. The image answered no client meanwhile, and the fleet missed its time to converge.

**Cause.** One donor's word counts after 10 s in which no other member contradicts it. But the node judged that word only when it next asked the donor, after a round of
2 s for each dead member. A round that began just before the 10 s were over doubled the wait.

**Fix.** When the 10 s are over, the donor is asked next. The wait itself is no shorter.

**Test.** `a_retired_image_steps_down_in_time_though_only_one_member_is_left`, in the simulator.
