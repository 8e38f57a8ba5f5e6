# Writes cross an overloaded link later than it allows

**Found by** the traffic simulator, when a test that took one run's median lag began to fail.

**How it shows.** A region's link narrows to 0.8 copies of the writes, for 14 s. One copy in order would make the median write under 2 s late. It was 3 to 7 s late. Nothing is lost, and no snapshot is taken.

**Cause.** We logged each frame at the link. Pushes filled it, and about a fifth of them were lost. The rest waited in the inbox behind those gaps. The pulls that would fill the gaps yield to pushes, so they got next to nothing, were given up, and later crossed twice. Exits left origins to pulls only once a quarter was lost for 3 s. They also began to push again too early, since the entry called itself far behind only when an answer had left something out.

**Fix.** An entry is also far behind while an answer over a full link has taken over half a second. While it says so, a link with a queue overflows as soon as it loses 9%.

| Mean of the median lag, in ms | Seeds 1 to 12 | Worst | New seeds, 13 to 36 | Worst |
|---|---|---|---|---|
| Before | 4,766 | 7,208 | 4,769 | 7,198 |
| Slow answers count as far behind, with a wait of 1 s | 4,070 | 7,358 | | |
| With half a second, and the limit of 9% | 3,654 | 4,986 | | |
| Without the wait of 3 s (chosen) | 3,299 | 4,697 | 3,216 | 4,932 |

**Cost.** With room for 1.3 copies nothing changes. With 1.05 the mean p99 falls from 5.2 to 3.6 s. With half a copy, the median of what arrives rises from 5.8 to 6.5 s, and a tenth fewer writes are missing at the end. We have not run this on real links.

**What lost.**
- Pulling gaps in short answers that do not yield gave 4,262 by itself, and nothing on top of the fix.
- Lowering the limit at any loss gave 3,039. But a TCP flow that fills the link also causes a queue and some loss, and pulls would starve beside it.
- Handing one copy to a near region in a fleet of three regions gave 4,011, and a worse p99.

**Wrong guesses.** We expected the order of pulls to starve some origins, and then suspected the pace of a backlog. Neither plays a part.

**The rest is open.** The median is still about 1.6 times what the link allows. Pushes overflow it for the first seconds, and a pull that was given up still crosses twice.

**Tests.** `a_link_that_cannot_carry_one_copy_is_used_for_one` allows 6 s on each of twelve seeds, of which two failed before. `a_link_that_drops_some_pushes_is_left_to_pulls_only_while_its_region_is_behind` checks the rule. `known_issue_writes_cross_a_link_that_cannot_carry_one_copy_later_than_it_allows` shows the rest.
