# Which releases run side by side

**The problem.** 0.5.0 ran beside 0.3.0 and 0.4.0. About 120 places in 59 files asked for the fleet's format. Five open bugs and four suspected ones needed a peer on 0.4.0. One fork bug had three fixes, and the third brought two more bugs. CI built three old programs.

We had also shown that one of those bugs [cannot be fixed](bugs/fork_after_eviction_majority_gives_way.md) while 0.4.0 is a peer, because its handshake says nothing of decrees.

## Options

| Option | Why not |
|---|---|
| Go on patching | See above |
| Refuse to open a directory before format 5 | Every format check could go, but the stored data of four releases would need an old program |
| Switch to format 5 at once, on each node alone | Nodes that had stopped at different decrees would apply the same decree by different rules |
| Link with 0.5.0 in any format | It reads every message that we send. But it would relay between us and 0.4.0, so we would be in that fleet after all, untested |
| **Link with 0.5.0 only at format 5** | Chosen |

So a fleet of an older format can run only this program. That splits the checks in two:

- **What a peer can read.** These went. Messages of format 5 are sent in every fleet.
- **What the fleet state records.** These stay, since an old log must replay to the same state. So do the refusals of what that state could not record, such as a move before format 4.

## Telling the programs apart

No release sends its version in the handshake, but each ends its credentials at another place. 0.4.0 ends before the digests of its decrees, and 0.5.0 after them. This release adds the newest format that it understands.

The handshake of 0.5.0 does not give its fleet's format, so a node goes by its own. That costs one rare case. A node that missed the switch to format 5, and is the first to be upgraded, waits until another is upgraded, or until it runs 0.5.0 once more.

An empty node has no format to go by. Its peers' summaries have one, but they do not name the program. So this release never puts less than 5 there, and refuses a summary that has.

## The same step for format 7

The release after 0.6.0 links with it only at format 6. An empty node of 0.6.0 puts 5 in its summaries, as one does whose fleet has format 5, so a summary now counts as too old only if it holds something. A donor no longer needs to refuse snapshots to 0.5.0, which cannot link. What 0.5.0 undid or replayed is still tested, through an upgrade with a stop.

## A wrong guess

At first a fleet at format 6 refused every member on 0.5.0. But if the two were sides of a fork, the old side could then not send its order to give way, which 0.5.0 had allowed. The judge now lets such a peer in. It refuses one that is plainly retired as retired, since 0.5.0 can read no other proof and would go on answering.

## What stayed

- The switch still waits half a minute for [a leaver of the previous release](bugs/last_old_node_never_learns_that_it_left.md). 0.5.0 needs that as 0.4.0 did.
- Before format 4, a node still writes its file as 0.3.0 can read it. One that was upgraded too early goes back to 0.5.0, and may then give that file to such a peer.
- `schema/src/released` reads the stored replies of an early release. Without it, a retry after the upgrade would be told to use a new key.
- The simulator can still let a booted node skip its wait for the voters, as 0.4.0 did. That is how its histories make an old image begin a run, and so reach the guards that come later.

## Tests

Stopped fleets of all five releases are fixtures, of 30 to 70 KB each. An identity file names its own inode, so the test writes the new one into it. Otherwise every node would take itself for a copy.

We began with three nodes, and one absent to hold the format back. But after a stop of the whole fleet, no decree passes until every voter is back. So each fixture has seven voters, and an eighth member that can stay away.

The fixtures showed one cost of skipping 0.5.0, whose audit mended keys of zero that 0.3.0 had spelled in two ways. Format 6 converts them too. But if [the audit](audit.md) finds the difference first, the table is refused until an operator chooses a side.

**The suspected loss.** A fleet that mixed 0.4.0 and 0.5.0 once agreed on wrong rows, with column changes beside large writes. `columns_that_change_beside_large_writes_leave_the_right_rows_at_each_step` repeats that beside 0.5.0, with each release in each role, and checks every cell.
