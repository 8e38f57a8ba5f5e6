# The bad hour on 900 nodes, again

## The question

[The first run](bad-hour-at-900.md) failed its checks, and had lags of up to 47 s. We have since [changed how slow nodes behave](overrun.md), and mended the driver.

**Does a fleet of 900 now keep every promise through the bad hour, with no stampede into snapshots? And how far is its p99 lag from 250 ms, with the two cores a node that the targets assume?**

One machine cannot tell. A node takes about a core in a burst, so 32 cores hold two regions. The simulator has no disks, and no processes that compete for cores.

The smallest cluster for that has 226 machines of eight cores, with four nodes on each, and two more for the driver and the checker. The acts and the seed are those of the first run.
