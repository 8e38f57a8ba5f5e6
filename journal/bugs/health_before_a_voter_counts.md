# Health let the next voter boot too early

**Found by** an independent test, run by a model. 0.6.0 does the same.

**How it showed.** One voter of five was down, and claims were running. The others were booted in turn, each once the last had passed health. In about half of the rounds, claims and decrees then stopped until the fifth returned.

**Cause.** A voter's return makes the leader renew its term, so a decree is often open while that voter recovers its votes. It then recovers them for that decree only, and must ask again afterwards. Health took the first for enough. Nor did it wait for a term that names the new run, without which the voter does not count towards closing a term.

**Fix.** Health waits for both. It still gives up after 3 s if the voter has recovered no votes, since too many others may be down. Otherwise it waits for up to 10 s: across five continents, the whole often took over 3 s.

**Test.** `handovers::voters_may_boot_in_turn_beside_a_dead_one_as_soon_as_the_last_is_healthy`, in the simulator.
