# Booting nodes all asked the seeds

**Found by** the simulator's test of the cost of a boot of all. Its busiest node sent 205 frames among 80, and 148 among 40.

**A wrong guess.** We took that for chance, and judged by the mean of four seeds. But the busiest node was a seed, with 49 answers where the median node gave five. [Among 900 real nodes](../nine-hundred-again.md), the three seeds sent 27 MB each, and no other node without a seat over 13.3.

**Cause.** A member of a large fleet that has heard a voter asks no seeds and no random members. That rule looked at the gate, which is dropped once the node has written its start. So while it waited for its vouchers, it asked both in every round.

**Fix.** It keeps to that rule until it serves.

**Gain.** Over four seeds, the busiest node now sends 147 to 176 frames among 40, and 143 to 166 among 80. We have not measured it on real nodes.

**Test.** `sizes::starts::a_boot_of_all_costs_a_node_the_same_at_twice_the_size`, on one seed again.
