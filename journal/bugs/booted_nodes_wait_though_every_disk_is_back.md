# Booted nodes waited though every disk seemed to be back

**Found by** new seeds of `handovers::no_claim_is_lost_while_every_disk_survives`, in the simulator.

**How it showed.** After eight quick faults among the voters, a node still waited for [saved claims](booted_node_lacks_saved_claims.md) 30 s later. That was so in 4 of 900 seeds, and 2 more lost a claim.

**Cause.** We had guessed that the wait itself was wrong. But in all six, not every disk was back. A voter had started with its disk unmounted, and the empty one had taken its seat. The remount then took that voter away for good.

| Seeds | What was left | Verdict |
|---|---|---|
| 402, 794 | A majority only with a voter that had moved, which looks like a clone | A limit of the design. No decree passes, so no term can be closed |
| 725 | Two voters of five | The same |
| 692, 745 | As little. The operator then used force | The manual allows that loss |
| 53 | Three voters of four. One had just moved, and waited to hear all three others before it started | It needs to hear only two, since any majority includes one of those |

**Fix.** The simulated operator gave `--trust-disk` to a waiting node if any acceptor's disk was lost, and never if a voter's was. Now it does so only if most of the term's runs can no longer answer and the rest are lost, or if a voter's disk is lost and the others would be no majority even if all had started. The test accepts a lost claim only if force has retired an acceptor of its term.

**Seed 53.** A successor now needs only half of an even number of voters. Any other newcomer still needs a majority, since one of those could be an image. `a_successor_among_four_voters_starts_once_it_has_heard_two_others` shows it. With that, a test of four voters no longer caught the planted bug `stand-in-is-no-witness`, so one of five now does.

**Test.** `no_claim_is_lost_while_every_disk_survives`, with those seeds at commit b39e2fe5.
