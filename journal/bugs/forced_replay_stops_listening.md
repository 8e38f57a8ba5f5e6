# A forced replay did not hear out the members that answered

**Found by** reading.

**How it showed.** Two nodes listed 10,100 stranded writes, and one replayed them. A forced replay on the other, whose log lacked that replay, wrote them again over later edits.

**Cause.** It listened to the members for one second in all. It also asked about 10,000 writes at a time, and never came to the rest if some member was down.

**Fix.** It asks every member that answers about all of its writes, and waits for the replays that they tell of.

**Cost.** A forced replay waits about five seconds for members that are down.

**Test.** `a_forced_replay_hears_a_slow_member_out_on_a_long_list_though_another_is_down`.
