# A step of the machine's clock deleted history

**Found by** an independent test of [another fix](one_wrong_clock_wipes_all_history.md), run by a model.

**How it showed.** A node's clock was 30 hours ahead for 6 s. Its `history/` was emptied, so a delete of 20 s ago could never be undone.

**Cause.** Files were aged by the machine's clock. Our tests skew a node's clock above that layer.

**Two fixes that fell short.** First a file also had to be old by the steady clock, but that tells nothing across a restart. Then a file of an earlier run went only once peers had confirmed the time. A fleet's only member has nobody to ask, so it believed a wrong clock after ten minutes.

**Fix.** A file's age is the time that its node has run since its last entry. The node saves the ages once a minute and as it stops. The confirmation by peers, the wait after a start and the reading of each file's newest stamp are gone.

**Cost.** Time switched off no longer counts, so expired values stay on the disk that much longer. A crash forgets up to a minute. While a clock is over a day ahead, the entries count as expired and are not listed, but they return with the right time.

**Tests.** `a_file_ages_only_while_its_node_runs_whatever_the_clock_says`. In `clocks`: `history_outlasts_a_leap_of_the_clock_while_its_node_is_down` and `a_lone_node_ages_its_history_by_the_time_that_it_runs_and_not_by_its_clock`.
