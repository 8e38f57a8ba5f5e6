# Damage is found, and stays where it is

## Problem
Flipping single bits in the files of version 0.1.0 showed that only the log had checksums, and that nodes believed each other.

| Input | What happened | The wrong guess |
|---|---|---|
| A bit of an origin id in a stopped node's ledger | Every sound node took its state, and became a new member | That a donor's ledger is the fleet's |
| The key's column number in the catalog | A delete of one row removed another, on every node | That the catalog is as sound as the schema |
| A value on a donor | Both returning members copied it, and `verify` said "identical" | That the audit would find what checksums would |
| A bit in the last log record | A sound file was set aside | That a bad last batch was never synced |

## Where a page's checksum goes

| Option | Finds | Costs |
|---|---|---|
| 12 reserved bytes in each page ([built](../experiments/page-trailers/README.md)) | Flipped bits, zeros, truncation | A `VACUUM` of every node's file at the upgrade, and 0.6% of it. SQLite's backup call makes copies that fail the check |
| **Checksums in memory, under one digest in the first page** | Those too, and a lost, stale or misplaced page | A read of the whole file at each start |

The second was chosen for what it finds, before either was timed. A page cannot hold its own number, since SQLite writes a WAL frame's page
before the header that names it. Two things were learnt on the first. SQLite sums a frame before the file layer sees it, so a checksum
must be followed by words that cancel it in that sum. And SQLite reads overflow pages in parts, past any check of whole pages.

## Telling damage from a torn write
A later record proves that a batch was synced, so only the last batch was in doubt.

| Option | Outcome |
|---|---|
| Sync a second record after each batch | Doubles the syncs of an acknowledgement |
| Take a record for torn only if a sector of it is zeros | A disk that leaves other bytes in a torn sector would cost an intact member its place |
| **Write the synced position to a second file, and do not sync that** | Exact after a crash. After a power cut it may be 30 s old |
| **Also ask whether one flipped bit explains the record** | Covers flips in those 30 s. The search is one shift of the CRC for each bit |
| **Write the batch's parity after it** | Covers a whole lost block too. See below |

Writes of 300 bytes with `fdatasync` on ext4, on a busy machine, 3,000 of each kind in alternating runs of 50:

| | Median | Mean |
|---|---|---|
| No second file | 223 µs | 300 µs |
| `pwrite` to it | 217 µs | 278 µs |
| A store to its memory map | 227 µs | 304 µs |

A first measurement, in two long runs, showed the `pwrite` at 2.5 times the cost. That was other programs' disk traffic.

### A block lost from the last batch before a power cut
Those bytes on the disk are exactly what a torn write leaves, so no reading of them can tell the two apart. A marker in the same sync cannot
either, since a disk may save the marker first. But nobody needs to tell them apart if the block can be made again: finishing a torn batch does no harm.

| Option | Outcome |
|---|---|
| Sync the mark once the log is idle | `identity` already does that within 2 s. Under load there is always a newer batch |
| A second copy of each batch | Twice the log's bytes at any rate |
| Parity only for batches with the node's own writes | Nearly free on most nodes, but reads could go backwards and a strict write could lose a copy unnoticed |
| **One block of parity for every batch, which the next overwrites** | The same write, the same sync, and adjacent blocks. It takes no room |

A probe that made the same writes with `fdatasync` on ext4, 3,000 of each kind in alternating runs of 50, on a very busy machine:

| Batch | Disk bytes a sync, without and with parity | Median time, µs |
|---|---|---|
| 300 bytes | 4,393; 8,489 | 2,900; 2,670 |
| 1,800 bytes | 5,888; 9,984 | 2,100; 1,580 |

The time is noise. The bytes are real: **170 a row at 250 commits and 6,000 rows a second**, a twelfth of the target.
Still taken for a torn write: the loss of two blocks of that batch, or of its end together with the parity.

## Keeping unsent writes through a rebuild
Version 0.1.0 joined as a new, empty member and stranded them, so its first answers lacked writes that it had acknowledged.

| Option | Outcome |
|---|---|
| Offer the old log to the engine once the node is ready | It answers without them meanwhile, and they are late writes of a replaced member by then |
| Keep the ledger, and replace only the pages | The ledger is in the damaged file |
| **Catch up without joining, apply the old log, and open the directory again** | The protocol sees an intact member or a copied disk, which it knows already. The engine gains one switch |

At first the node always came back as a new member. But admission needs a majority of the voters, so a fleet of two could not get its voter
back, and each rebuild held pruning for an hour. It now stays the same member if it holds every record of a whole log.

### Damage in a crash's last 2 s of log
That log was the only record of the ledger, so a sound file was set aside, and an unsent write whose record was hit was stranded.

| Option | Outcome |
|---|---|
| Save the ledger with each commit | Tens of kilobytes a commit in a fleet of 900 |
| Replay such stranded writes automatically | Reads lack them meanwhile, and the new stamp could beat a later edit by a node that has the original |
| **Put each commit's change to the ledger in `data.db`** | A further page in the WAL and in the page journal for most commits |
| Put it in a file that is never synced | One `pwrite` a commit, 1.5 µs in a probe. We shipped this, but [after a power cut it could fall short](bugs/power_cut_and_damage_strand_unsent_writes.md) |

Only live batches feed that record. A replay of over 4 MiB ended with a commit that wrote an empty frame, which claimed that the rest of the replay had changed nothing. It now saves the ledger instead.

## A mapped page that cannot be read
The fault comes in the middle of SQLite, so nothing in the process can go on. It used to exit and leave the rest to a service manager. It now runs itself again, which keeps its
process id. Mapping zeros in the page's place would save that restart, but the WAL's index has no checksum, and zeros there send reads to old pages.
A fault during the first recovery still ends the process, since the next would meet the same sector.

## Overflow files
They had no checksums, and a flipped bit in a sort's file came back as a wrong row. They die with the process, so their checksums stay in memory, 4 bytes for each 2 KiB.
The sorter can then no longer read through a map. CPU time for 1M rows, in seconds, three runs each of a debug build on a busy machine:

| | Without | With |
|---|---|---|
| Building an index | 2.38 to 2.68 | 2.41 to 2.86 |
| A client's sort | 1.08 to 1.40 | 1.26 to 1.37 |

A file that is handed over as a map is checked once, at that moment, as a large record of the log is.

## What sets a file aside
Only a second reading that fails. An error that every node meets alike, from a bug or a poisoned row, would otherwise make the whole fleet
give up its files at once. For the same reason a wrong index is rebuilt in place, and SQLite's findings about values, such as a `CHECK` that
merged rows break, are not faults.

## The scrub's periods
On a file of 1.03 GB with 4M rows and one index, the `sqlite3` shell took 1.6 s of CPU for `quick_check`, and 12 s for `integrity_check`.
Only the second finds a misordered key or a wrong index. Every 6 hours for each GiB, it takes 0.05% of a core. Both scrubs read a snapshot
of the pages, since an open read of that length would make the WAL grow.

## One donor's word
A node that has applied a seal knows by itself whether it was left out, so it refuses a donor that says otherwise. A test flips each bit of a
donor's encoded ledger. One flip in a count shifted every later field, and decoded as a fork that had retired the receiver; so a ledger must
also be consistent in itself. For a seal or a retirement that the node lacks, a second donor must agree. At first that wait ended after 5 s whatever
the others said, and a claimed retirement was believed at once. Both let one ledger evict a node. We then tried waiting for ever unless the donor was the only
voter. In 2 of 480 simulated seeds the donor was the last live member, and the retired node went on answering with other rows. So the node now asks the
donor's other members, and the wait ends only after 10 s in which none of them has answered.

That still let one donor evict a sound node whose other peers were silent, or which had no others: many single flips in a ledger with a newer seal say that it was left out.
But seals wait for every member's reports. So if the donor's own ledger counts the node as a member, and the node has all of the last run that it names,
the offer contradicts itself, and only a second donor can uphold it. We first compared all of that member's runs, and one flip in an origin's id then both
made the accusation and removed the defence. Silence still upholds a retirement, which names a 64-bit id that no flip produces, and the eviction of a disk that was rolled back or copied.
Neither is a sound node, and never believing the last live member would break convergence.

## What the sweep found

| Seed | Input | Fault | Fix |
|---|---|---|---|
| 50, 120 | `identity` of a fleet's only voter | It came back as a new member, whom nobody could admit | A spare copy |
| 168, 182 | `data.db` cut to a few bytes under a running node, then a restart | SQLite opened it through its WAL, and the node retried for ever | It counts as damage |
| 27, 1439 | `data.db-shm` cut short under a running node | A wrong count, and "no such table". A read was allowed an older version of any page of the last commit, which might not have reached the index yet | A commit counts as shown once SQLite has returned from it |

With those fixed, seeds 0 to 1,999 gave no wrong answer, but 18 needed `stranded replay` and 15 needed a restart. The ledger's tail and the restart in place
removed both, and the sweep now allows neither. Seeds 20,000 to 21,999 passed on commit bc2b4f9: no wrong answer, no lost write, and no peer that lost its state.

| Of 2,000 seeds | Count |
|---|---|
| The node was stopped, killed, running | 675, 668, 657 |
| A flipped bit, a zeroed block, a truncation | 674, 669, 657 |
| It had a write that no peer had | 659 |
| It stayed the same member, and needed no help | 2,000 |

Seeds 22,000 to 23,659 passed on commit 01ebac2, with the new write path. All 1,660 nodes stayed the same member, unaided.

The sweep does not reach `stranded.db`, a staged snapshot, `incoming` or backups, which have tests of their own. Nor does it cut the power.

It also missed [damage to `data.db-shm` during a read](bugs/index_damage_during_read_gives_older_page.md).

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### What the node does

Health gives 503 with the cause, and reads get 503 `not_ready`. The node opens its directory again and checks all of it, so a file
that reads soundly the second time is kept. Otherwise:

| What is damaged | Result |
|---|---|
| Only an index | It is built again from its table. |
| `data.db`, while the log still reaches back to the fleet's start | The file is built again from the log, with no peer. |
| `data.db` otherwise | Both go to `set-aside/`. The node takes a peer's tables, applies what only its old log has, and is the same member. Its first answer has its unsent writes, and it still knows its idempotency keys. |
| `data.db-wal` | The file goes back to its last whole commit, and the log brings it forward again. Meanwhile other programs get errors, and subscriptions start over. |
| One block of the log's last batch | It is made again from that batch's parity. |
| More of that batch, after a power cut | It cannot be told from a batch that was never finished, and is cut off. The node's own writes that are whole in it are stranded. Its bytes stay in `log/`, in a file that ends in `.lost`, and `status` warns until you delete that and restart the node. |
| A part of the log that `data.db` has applied | A warning. Peers that need that part get it elsewhere, or take a snapshot. |
| A part of the log that `data.db` has yet to apply | The log goes to `set-aside/`. The node keeps its tables, and joins as a new member. |
| A mapped file of a running node is cut short or cannot be read | The node starts again in the same process, as after a crash. |
| An overflow file | The request fails. A peer's transaction is fetched again. |
| `identity` | Its spare is used. If that is damaged too, the node joins as a new member. |
| `vote` | The voter recovers its votes from the others. |
| `stranded.db` | `meshrow stranded` refuses it. If more writes are stranded, it is renamed to `stranded-damaged-*.db`. Read its column `sql` with SQLite. `status` warns, and a stop exits with 1, until you delete it and restart the node. |

When the log is damaged, unsent writes that can no longer be applied in order are stranded. A fleet's
only voter, or the first of two, stays the same member even then, since nobody else could admit it.

A folder in `set-aside/` is removed once all that it holds is in the fleet or stranded. One with a damaged file stays, with a warning in
`status`, until you delete it. So does one that may be newer than a backup which was restored in its place. Its file `reason` says what was found.
If `log/` is a link or a mount point, the old log stays on that disk, in `log/set-aside-*`, and the folder has a link to it. Delete both.

The log keeps every write that no peer is known to hold, until it has taken its share of the disk. If unsent
writes had left it before `data.db` was damaged, the node strands what it can still read of them. A value in those may be wrong, so check
`meshrow stranded list`: only `--force` replays them.

### No peer takes a damaged node's word

A donor checks each page that it sends. A node refuses a snapshot whose fleet state contradicts decrees that both have applied.

A node gives up its own state only if the voters retired it, or a seal left out writes that it holds. If it knows of that only from
a donor's offer, it waits for a second donor to agree. One donor is never enough against a member whose disk has all that it wrote, since no seal can leave that out.
A node that was retired, rolled back or copied also believes a lone donor, once no other member has answered for 10 s.

It then takes no snapshot that lacks writes which it holds and which their author will yet send. If the author has lost them, or is silent
for 10 s, they are stranded. It checks the structure of the snapshot before it replaces anything.
