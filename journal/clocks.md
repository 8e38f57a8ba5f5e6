# One wrong clock

## The problem

Two histories on real processes showed it.

- A node booted a year ahead while cut off, wrote once, and was put right. A stamp must pass all that its node has applied, so after
  the heal every stamp in the fleet was that one plus a count. An edit that was 8 s older beat a newer one between healthy nodes, the
  lag figure read 0, and nothing warned.
- All clocks were stepped on by an hour. A cut-off node compared its clock with samples from before the step, "corrected" it back,
  and lost an edit to an older one.

The two pull in opposite directions. A cut-off node that sees its clock jump cannot know whether the others' did too.

## Options

These were compared by working through histories. Only the last was built.

| Option | Why not |
|---|---|
| Limit a jump with no peer in reach to about a second | A node that was off or idle for ten minutes then stamps ten minutes early for the whole partition, with a clock that is right. It also fails the second history |
| Receivers hold a transaction until their clocks reach its stamp | Convergence within 30 s caps the limit at about 20 s, with the same result |
| Stamps pass only those of the rows that they touch | An origin's stamps must rise, and reports depend on ended origins, so the future spreads anyway |
| After a stamp from the future, everyone adds one fixed lead, rounded up so that all choose the same | A node with a slow clock rounds up past the others, who then round up past it, without end. The lead never goes |
| **A generous limit, and stamps that run at half speed until the clock has caught up** | |

## What was built

A stamp's time is `(clock + level_at) / 2` until the clock reaches `level_at`. A node that applies a stamp from the future chooses the
`level_at` that just passes it. Nodes that did so at different moments would differ by their delivery times, so answers to pings carry
it and the greatest wins. It is one number, so all nodes agree exactly, and a lag is twice the distance between two stamps.

Since a lead now does no harm, the limit can be generous: 48 hours, which is more than any time zone. Past it the node does not jump at
all. Jumping as far as the limit would help a right clock little, and would give the commonest wrong clock, a year off, a lead of two days.

The writer used to read the wall clock and add a correction, with a guard of its own against jumps. Now it reads the steady clock, and
only the engine looks at the wall clock. That removed the guard, and the moment in which an old correction met a new clock.

## What took a second look

- **`level_at` belongs to one time of day.** A node that boots two hours slow sets it two hours past the real time. If it kept that after
  its clock was corrected, it would take the fleet an hour ahead. So it is dropped at every step, and taken only from a peer that goes by
  the same time. Without the second rule, clocks that are stepped one by one would push each other on for as long as they differ.
- **The wait after a jump counts from the last answer, not from the jump.** Otherwise a node that has long been cut off follows a step
  of all clocks later than the others do.

## What is left

A node that is cut off when a stamp from the future arrives, or that restarts cut off during a lead after its newest stamp has
fallen behind the time of day, stamps earlier than the rest until it returns. Its concurrent edits lose, as a slow clock's would.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### Clocks

A wrong clock can do one kind of harm: if its node is cut off, it can decide which of two concurrent edits wins. It cannot make an edit lose to one that its node had already seen, and it cannot bring a deleted row back. On the other nodes, ordering, pruning and lag figures stay right.

| If the node's clock | The node goes by | Status and the log |
|---|---|---|
| Is within half a second of the median of its peers' clocks | Its own clock | |
| Is further off, and two or more peers are in reach | The median | Warn past 2 s, on that node and on its neighbours |
| Differs from that of its only peer in reach | The earlier of the two, unless that is behind its newest stamp | Warn on both |
| Has jumped or started with no peer in reach, within **48 hours** of the last time that the node knew | Its own clock | |
| Has jumped or started further off than that | The last time that it knew, counting on from there | Warn |

After a start, the last time that a node knew is its newest stamp, plus its machine's uptime since. Even an idle fleet makes a stamp every hour. After a boot, a node gets the time from the peers that it waits for. One that boots cut off with `trust_disk`, after over 48 hours, cannot tell that from a wrong clock. Its edits lose to concurrent ones until it reaches a peer. A fleet of one always trusts its clock.

If a cut-off clock was ahead by less than 48 hours, its writes move every node's stamps ahead when they arrive. Stamps then run at half speed, alike on all nodes, until the time of day has caught up. They still order edits and measure lag. Every node warns of this for an hour.
