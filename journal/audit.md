# The audit only detects

**The problem.** The audit mended a row when enough peers outvoted its node. Independent tests then showed a right row [overruled by a wrong one and its copy](bugs/snapshot_copy_overrules_right_row.md), and [ties in which both sides stayed healthy](bugs/one_bad_row_fails_whole_fleet.md).
Each fix added a kind of evidence: marks on copies, a panel across regions, the oldest members' word, and readings of every log. That came to 2,235 lines, and [the next test](bugs/logs_prove_no_insert_made_in_a_burst.md) overruled a right row again.
No evidence can be enough, since [two histories leave the same disks](limits-of-the-design.md#which-side-of-old-damage-is-right).

**The decision.** A node that proves a difference counts the sides. The smaller side, or both in a tie, refuses the table. Only `meshrow choose` replaces a row.

| Option | Verdict |
|---|---|
| A running sum of cell hashes for each table, so that a node can convict itself | Not built. Every path that writes a row or changes a column would have to keep it, at a hash for each cell. Damage from before the first sum would still need this design |
| Every node refuses the table | One bit would stop the fleet |
| Only fail health | Programs that read the file, and clients that ask anyway, would get the wrong row |

## What counts as proof

Two nodes with the same schema and prune point hold the same writes up to that point. A row's versions name every later write that shaped it. So if the versions are equal and the rows are not, one is damaged, whatever else is in flight.
Each side reads the row and its versions together on its writer. A busy row is compared by [laying this node's newer updates over the peer's](bugs/audit_overlooks_busy_rows.md). No timeout ever counts as a difference.

## Whom to compare with

A difference is found only by a pair from both sides, and [at first no such pair had to exist](bugs/audit_stays_within_one_side.md).

| Option | Verdict |
|---|---|
| Keep a random peer of the region for ten minutes | Built first. Two pairs of four nodes keep to themselves in one draw of 81, and regions always do |
| A random member for each pass | It ends only by luck. With small tables each node would dial every few seconds, mostly across regions |
| Compare with the neighbours in the overlay | Nothing promises that those links connect the members that are ready |
| **The next member on a ring, ordered by region and address** | Chosen. It crosses between any two sides in one pass. It costs the same one link a member, and one of each region's now leaves it |

A silent member is passed over only until the pass ends. So a node whose next member is down spends 5 s of each pass on that one. After three silences it draws at random, since a whole region may be down.
A node leaves out a peer that it has outnumbered, for that table and for ten minutes, or it would take a census at each range.

## Counting

The old panel had seven seats. With 40% of a fleet damaged, a random sample of that size leaves 29% of the sound nodes tied or outnumbered. So a census asks every member, about as few as four rows in a large fleet. It happens only after a proven difference.

- **A silent member counts for neither side,** after 10 s. Otherwise a damaged node would serve for as long as its region is cut off. So a sound node can tie with a damaged one while a third is down. It counts again every few seconds, and serves once it has a majority of all members.
- **A member that answers but cannot be compared counts for this node.** It may be in a long column change, and its word will come.
- **The finder warns those that lose too.** Each counts for itself. Without that, the other half of a tie would serve for up to 35 minutes.
- **A refusal does not end with the difference.** A later write may cover the one row that was found, and damage seldom stops at one.

## Refusing

Every client's statement is already fitted to the schema in one place, where a token's grants are checked. The refusal is checked there too, and costs a healthy node one atomic load. A match on names would refuse a statement whose column is called like the table, so SQLite compiles doubtful ones on a schema without it.
Other programs cannot be kept from one table, so the whole file is hidden.

## Choosing

| Option | Verdict |
|---|---|
| The chosen node writes its rows again, as transactions | New stamps would overwrite acknowledged writes that are still in flight |
| The losers start again from a snapshot | If the larger side is wrong, most of the fleet would be empty at once |
| **Each member replaces the rows that are proven to differ, and keeps their versions** | Chosen. Writes in flight win or lose as they would have |

All members first take their rows, and only then serve the table again. In one step, the first to finish would be outnumbered, and refuse it anew. Each that has finished becomes a source, so the chosen node is not scanned 899 times.

An answer has room for 2 MiB, and a frame for 8. At first a larger row made every choice fail after 30 s, and left its node refusing. Now the chosen node sends it in pieces, each with the hash of the whole. It keeps nothing between pieces, so it reads the row once for each. That is quadratic, and was tried only up to 12 MB.

## Beside 0.5.0

That release takes a row if its own log bears out a peer's hash, so even a hash would help it to overwrite one. The audit therefore neither asks nor answers before format 6. Nodes of 0.5.0 can overrule each other until they are upgraded.

We first audited during an upgrade too, and told the releases apart by a last byte on each question. But the switch to format 6 rewrites `-0.0` under the same versions, and an upgrade test then met a refusal in about one start of three.

The tests are in `crates/meshrow/tests/node/audit.rs` and beside it. The checker fails any run in which a node refuses a table.
