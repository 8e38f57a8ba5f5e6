# A death shows late if the fleet shrinks to 13 meanwhile

**Found by** an independent test, run by a model. It came with [the voters' roll](../judging-once.md), and is in no release.

**How it shows.** One of 14 members freezes, and about 5 s later another leaves. The first counts as alive for 11 to 12 s, and in one run for 17.6 s. The simulator gives up to 11.5 s.

**Cause.** A fleet of 13 has no roll. Each node has been waiting for the voters' word, and now begins a whole inquiry of its own. The run of 17.6 s is not explained.

**This is open,** and no fix has been built. Keeping the roll for some seconds longer would only move the gap to its end. So both ways would have to run side by side for a while, and a suspect now follows only one.

**Test.** `deaths::known_issue_a_death_shows_late_if_the_fleet_shrinks_to_thirteen_meanwhile`, in the simulator.
