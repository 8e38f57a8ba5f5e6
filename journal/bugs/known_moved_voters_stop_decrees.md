# Moved voters stopped decrees while a member was down

**Found by** an independent test that staged public bug reports about similar systems, run by a model.

**How it showed.** With one of five nodes down, the other four were restarted in turn at new addresses. From the second restart on, schema
changes got `no_majority`.

**Cause.** The first guess was that a moved voter counts as a possible clone until the next seal. But that rule concerns only lost disks. A voter was healthy before it had recovered its votes,
and the next was stopped at once. The two then waited for each other and for the absent one, as [after a power cut](power_cut_stops_decrees.md). A move only widens the gap, since answers count
only once their authors know the new address. A pause of one second between the restarts was enough to pass.

**A false cure.** The test began to pass when a clean stop came to linger for its peers. With `kill -9` in place of the stop, it still failed in four runs of four.

**Fix.** A voter's health answers once it has recovered its votes.

**Cost.** A voter that cannot recover them, because too many others are down, holds its answer to `/v1/health` until 3 s after its start. Reads and writes do not wait.

**Tests.** `images::a_voter_that_is_healthy_after_a_restart_can_spare_the_next_while_another_is_down` on real processes. In the simulator,
`doubles::images::four_voters_of_five_move_one_after_another_and_go_on_deciding_while_the_fifth_is_down` shows that the moves themselves do not add up.
