# A death showed late if the fleet shrank to 13 meanwhile

**Found by** an independent test, run by a model. It came with [the voters' roll](../judging-once.md), and was in no release.

**How it showed.** One of 14 members froze, and about 5 s later another left. The first counted as alive for 11 to 12 s, and in one run for 17.6 s. The simulator gave up to 11.5 s.

**Cause.** A fleet of 13 has no roll. Each node had been waiting for the voters' word, and now began a whole inquiry of its own. The run of 17.6 s is not explained.

**Fix.** The roll goes on for 12 s more. That alone would only move the gap to its end. So after the first 4 s, a node inquires for itself after each new suspect.

At first it did so at once. But a node that has only just begun to ping all members suspects late, and a death then took up to 9.5 s.

**Test.** `deaths::a_death_shows_in_time_whenever_the_fleet_shrinks_to_thirteen`, in the simulator.
