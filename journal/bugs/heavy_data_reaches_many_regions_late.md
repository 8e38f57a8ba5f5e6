# Data that takes one link many seconds reaches dozens of regions late

**Found by** the simulator, while [large transactions](large_write_pulled_from_origin_by_all.md) were being fixed.

**How it shows.** In dozens of regions, what must be pulled takes four or five times as long as one copy on one link. A backlog of 3 MB at
2 Mbit/s, which is 12 s for one copy, took 45 to 67 s to reach 30 regions over twenty seeds, and 52 s on average. On 0.6.0 those seeds take 46 to 64 s, also 52 on average. 24 MB at 40 Mbit/s took 25 s to reach 60. So 30 s is missed once one copy takes over about
6 s, which is 220 MB at 300 Mbit/s. It has not been staged on real processes.

**Cause.** Pulls form a tree in which each node feeds two others, so each gets half an uplink, and the leaves' uplinks are idle. Each level also
trails the one above it by about one answer.

**Open.** Turning peers out of their places less often changed little. A node would have to pull different parts from several peers at once, which [only large transactions do](../swarm.md) so far. Or its author could [push the backlog as it does a live load](../full-links.md#what-is-left), which is not built either.
`known_issue_a_backlog_that_takes_a_link_twelve_seconds_reaches_many_regions_late` in `testing/sim/tests/sim/relays.rs` shows it.
