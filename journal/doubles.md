# Weak assumptions in admission, pruning and clocks

Each was found by reading the code, or in a failed seed, and then staged.

| The assumption | The history that broke it | The fix |
|---|---|---|
| A clone's ledger still names the original's address | The clone boots twice while cut off. Its own start has overwritten that address, so it evicts the original | Each origin records its address. A move counts as settled once another member's later transaction is held |
| A clone that has stepped down can do no more harm | Stepping down lifted its ban on pushes and pulls. A commit that was in flight brought its start to the peers, and evicted the original, in about one real run of 50 under load | The ban lasts for the rest of that run |
| A clone can reach its original | Only their peers can | A peer asks the original, and passes the answer on |
| An older disk at the member's old address is a rollback | The member has moved, and the disk that it left boots and evicts it | A starting disk steps down when it learns that its member went on elsewhere |
| With `--wait-for-voters`, a voter is one of the majority | Of five, the rolled-back one reaches two stale voters, and shows a deleted row | Its own seat does not count. A fleet of three then needs both others |
| A fleet can decide if a majority is up | One of three restarts while another is down. Nothing proposes, so nothing warns | Voters ask each other every 5 s while one is down |
| A voter is never at this node's own address | A directory that stood in took the seat, and the original inherited another | That counts as vacant |
| Some neighbour is a member | A refused clone among 17 newcomers asks only them, and they wait for its writes | After 6 s with no member's answer it asks members |
| The founder is not the sole voter for long | Its disk is wiped 0.2 s after two others join, before it has pinged them | It seats those that have just started at once |
| A settled report covers all up to its time | A migration's rows are stamped before the reports and agreed after them. Their markers could go before a concurrent insert had met them | Earlier reports count only up to that stamp. Voiding them instead would let frequent migrations stop pruning |
| A merge of files may leave out inserts that lost | The marker then goes too early for a repeat of the insert. Only the ledger kept that from happening | The stream carries the loser's time |
| An inode number and a birth time tell a copy | Some file systems keep no birth time, and each rewrite frees the number for the next | The inode's generation stands in |
| An address is a clock | In a fleet of two, a wrong clock restarts at another address and outvotes the right one | Only members' addresses count |
| The newest stamp tells how long stamps stay ahead | A node is down for 30 s and boots cut off, so its edits look 30 s older | The ledger records the level |

## The decree that can be forgotten

Take voters A, B and C, with C down, and two histories.

1. A and B agree on a decree. A is rolled back unseen to before that, and B is wiped. All three start.
2. No decree is proposed. A is stopped, and B is wiped. All three start.

Every disk is then the same in both, byte for byte, so no protocol can act differently. The second is a reboot beside one replaced disk,
after which decrees must go on with no operator. So they go on in the first, and its number is used again. Waiting for force in both
would not save the decree, which is on no disk.

Two seeds in 20,000 drew this. The simulator now excuses a reused number, or a barrier that misses the decree, only if all of these held
at some start: no voter's disk had the decree, every disk that accepted it was rolled back unseen or had given way to another directory,
and there was at least one of each. Rollbacks alone, or lost disks alone, excuse nothing.

## Two copies of one voter

In seed 9112448, A and C agreed on a seal while B was paused. A was wiped. An older image of C booted at another address, could not reach
its original, and took itself for a disk that had moved. With B's answer and A's vacancy it trusted its own disk, and it and B used the
number again. Unlike the history above, this left the decree on a running voter, so two schemas met.

Reading for the rest of that kind found a second history. Of five voters, a clone recovers from three. The fourth has not heard of the
clone, and counts the original and one of those three as a majority.

| Option | Verdict |
|---|---|
| Bind a seat to an address, and move it by decree | Closes both, but a fleet whose addresses all change at once would need force |
| Remember on disk that a clone was told to step down | It would have saved this seed, but not a clone that never hears its original |
| A voter that has moved relies on no vacancy until a seal has closed its earlier run | Chosen for the first. A move then counts like a replaced disk, so force is needed only when the two make a majority |
| Ignore a question from a node that knows a voter at another address | A lagging node would take live voters for dead, and invite force |
| Answer it, with a digest of the voters' addresses, and let the asker count only equal digests | Chosen for the second. A clone recovers only from voters that know its address, and every majority has one of those |

### Copies of two voters

Of five voters, the clones of two each recovered from two voters and from the other clone. Their originals and the fifth voter were a majority
too, and both sides passed a schema change under one number. Two voters that are rolled back in place at once did the same.

| Option | Verdict |
|---|---|
| A voter that has moved counts no other that has moved and not recovered | It closes only the clones' history |
| Count no unrecovered answer, unless every voter has answered or lost its disk | Chosen, since one schema comes before availability. Two rolled-back voters look like any two that restart together, so a fleet that returns from a power cut without one voter now waits for it, for an empty directory in its place, or for force |

A fleet whose addresses all change still decides. Clones of a majority look just like that, and do decide.

### A seal does not show that members know the decrees before it

Its reports need only follow the seal before, so one seal can pass after a member is cut off. Two things were forgotten at that seal: the
voters that force had unseated, so that the forced side called itself fresh, and the latest admission, so that a wait could leave out a member.
The first now lasts for two seals. The second counts until the prune point has passed it.

## A migration that nobody could apply

A migration's rows follow the writes that their author held, so no node can apply the decree without those. The author used to give them
two copies first, and the voters accepted the decree unseen. In one seed of 20,000 the author was a rolled-back disk. The voters agreed
to its migration, refused the branch with the write that it followed, and cast it out. The slot was decided, no node could publish it, and
so no node could join again.

| Option | Verdict |
|---|---|
| Skip a migration whose causes are lost | No node can tell lost from late, so two could differ. It would also undo an acknowledged change |
| More copies before the vote | Copies on disks that are not voters can be lost while the votes remain |
| A node ignores any offer or vote that carries a migration whose causes it lacks | Chosen |

An ignored message is a lost one, which agreement already survives, and questions are repeated every half second. Ignoring votes as well as
offers matters: a restarted voter would otherwise adopt the value without its causes. So every disk with the vote has the writes. The cost
is that half second if an offer overtakes a write. The simulator's migrations now follow all that their author holds, spread or not.

## A newcomer that moves

An admitted directory that has never started, and boots at another address, cannot be told from a clone of a machine image. So it takes a
new id and a second snapshot. Its first id used to hold pruning back until an operator retired it. A new id that comes with data now
replaces members of its name that have never started, wherever they were. If such a member is alive after all, it is admitted again.

## What two later sweeps found

They ran 10,000 seeds at 2440e4f, with the three-plane broadcast, and 16,000 at 6062811.

| Seed | Cause | Outcome |
|---|---|---|
| 1008000281 | A rolled-back disk's report overtook its start. An origin with no known start counted as running, so the report thawed a late write, and a seal cast out an intact member that had taken it | Such an origin vouches for nothing |
| 1008001906 | A retirement named an heir that was replaced before the vote. Its lost disk got a seat, and the majority was gone | A replaced heir takes only the last seat |
| 8000733 | A twin answered a wait truly, and lost its disk before the check | The check leaves out members that had a twin when the wait began |
| 8007445 | One of two voters lost its disk, and its seat was with a newcomer that needed a new admission. That takes force, which the simulated operator did not use | No decree [leaves such voters](#seats-and-force) now |
| 9001796, 9120806 | The simulated operator took a stale retirement for a finished one, though only its heir had been retired. The heir was a replaced member that was back, and whose grace ran out while no decree could pass | It asks again. A grace begins again whenever its member is heard from |
| 9003431 | A partition fell while three voters agreed to become four. Two of the three went on counting each other as a majority, so for 5 s, until they finished the decree, `stale_seconds` was too low | A voter that has accepted a change of voters vouches for nobody's freshness, its own included, until it has applied that slot |

## Seats and force

The simulated operator used force whenever a refusal named only absent voters, so a council that had talked itself into a corner passed.
It now needs the disks to show that no majority is left, and every decree must leave voters of whom most have started.

The corner was real. With three voters, of which one was a newcomer that had just been seated, retiring a second left two. If the
newcomer then restarted, it needed an admission that needed its own vote.

| Option | Verdict |
|---|---|
| Let an admitted newcomer vote before its first start | Its "I have cast no vote" would no longer be true, and restarted voters rely on that |
| Never leave two voters | Covers one case. Five voters of which two are dead have the same corner |
| Hand over only to voters of whom most have just answered, as a change of voters already did | Chosen. It also stops a stale request to join from taking the seat of a voter that the majority needs |

Three disks that are replaced at once are a minority of seven, and decrees go on, but pruning waits for `--force`. That stays. To the
other four, three wiped disks are the same, message for message, as three nodes that confirmed a strict write while cut off and then
started on empty mount points. Pruning in the first history strands that write in the second, and a lost write outranks disk space.

## What holds seals back

A node applies and proposes no seal while it fetches a snapshot. Donors are not affected, so joiners cannot hold seals back that way, and
every fetch ends: a donor that never finishes its image is left after 120 s. Decrees pass meanwhile. Both are staged in `seats.rs`.

Staging a stream of joiners found another cause. A seal needs two reports of every run, and a new run's second came a whole period
later: 3 s in a small fleet, and 45 s with 900 members. A start in each period stopped pruning for as long as they came, as in any
rolling restart. A new run now makes both reports at once.

## What the staged seeds found

Seeds from 2,000,000,000 draw clones and changing seats in most runs. Four of the first 600 failed, where other seeds fail once in 10,000.

| Cause | Outcome |
|---|---|
| Two copies of an unadmitted directory. One found the other's start in a snapshot, and went on as that member with no admission or witness | It steps down |
| An original gave way to its clone, and knew decrees that force then overruled. It refused every snapshot as forked | It takes one, and lists its writes |
| Twice, `stale_seconds` counted an original on one side of a partition, while its clone made a majority on the other | No node on the first side can know. The manual says so, and the check leaves that voter out |

One of the next 2,500 had a deleted row in the tables of a newcomer that was not yet answering. It had pulled an insert from a rolled-back
disk, whose start was in line with the little that it knew, and then merged a snapshot in which the marker was pruned. It would have stepped
down 8 s later, unless two peers held that insert, and two copies of one disk could be those two. A newcomer now merges no snapshot while
it holds a branch that the donor lacks, and copies of a disk count as one peer.

That refusal had a cost, which the next sweep found. The newcomer stepped down in the middle of its fetch, which went on refusing 23 donors
in turn for 22 s. A fetch now judges each offer by the node's present state.

It had a second cost. A retired disk served newcomers its old state, which they then kept, and their offers told it again and again that it
was sound, against the one member left. Only a member that has started can now speak for a node.

## The only voter's clone

[A disk at another address now joins as a new member](bugs/clone_evicts_original.md), which is the first option below. In seed 2030000617, at fe5476f, a fleet of two has one voter. Its disk is cloned to another address while the original is cut off. The clone hears
nothing of the original, takes itself for a moved disk, recovers its votes from the other member, and passes decree 19. The original is a majority by itself, and passes another decree 19.
The rule that answers count together only if their authors know each voter at one address cannot help, since neither copy needs any other answer. Clones of any majority do the same.

| Option | Cost |
|---|---|
| A voter that has moved counts only once a majority at the old addresses has agreed to the move, or an operator forces it | A fleet of two whose voter gets a new address, or a fleet that is renumbered at once, needs force |
| The same, but a refused connection or another directory at the old address counts as that agreement | Force is needed only where the old address stays silent |
| A sole voter has one other member witness each decree | A fleet of two cannot decide while the other node is down. It does not cover larger majorities |

The same sweep's seed 30012186 showed a schema change applied twice during an install. Two nodes had published one decree, and the simulator's draft took both copies from the log.
The real draft applies a change only to the schema that it was made for, so the fault was the model's alone.

Its seeds 30007816 and 30009710 were one deadlock. With `--wait-for-voters`, a sole voter restarted just after admitting its only other member, and each waited for the other.
The voter now goes on once every other member answers that it never started. The next 20,000 seeds had one failure, 2031002544, which is not traced.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### A voter that nobody can vouch for

A voter that has booted recovers its votes from the others. That is impossible if it is the only voter, or if it makes a majority together with voters that have lost their disks. Such a voter looks for two signs of a rollback:

- A peer holds one of its transactions that its disk lacks.
- It did not stop cleanly, and a peer that it needs was stopped or restarted meanwhile. An image looks just like that.

If it sees either, it does not vote until you start it with `--trust-disk`. Status warns of that, and reads and writes go on.

An image that shows neither sign cannot be told from a power cut, and can fork the fleet.

### Stranded writes

A retired disk may come back. It then joins as a new member, in one of two ways:

- If two others that were running with it are still silent, it may have the last copy of a strict write. So it keeps its tables, and spreads what it holds.
- Otherwise its peers first take what it holds of the remaining members' writes. It then replaces its tables with a peer's. If they cannot take those from its log or from their author, it keeps its tables as above.

A backup or a copy of that disk joins by the same rules.

When it replaces its tables, the transactions that it held and the fleet lacks are *stranded*. They stay on that node, and its status counts them. You can list, replay or discard them with `meshrow stranded`.

### Stranded writes

When a retired node comes back, the transactions that it holds and the fleet lacks go to `stranded.db` before its tables are
replaced. Its status warns of them, and they stay until you act:

```sh
meshrow stranded list             # each transaction, with its first changes as SQL
meshrow stranded replay           # write the harmless ones again, oldest first
meshrow stranded replay --force   # and the rest
meshrow stranded discard
```

A discard is final. Until the fleet has sealed its history past a write, a member may hold it too, and it would then take effect. So the command waits up to 40 s for that seal,
and otherwise refuses with `conflict`. It names any member that you must first start or retire, which may be this node's own former member.

The discard is then a decree, which names each origin's first and last discarded write. Any other node drops those and the ones between, when it next starts or opens its list. The fleet remembers 1,024 such ranges.

A replayed transaction is one new write, so it wins over what was written since. Without `--force`, the node first waits up to 10 s to hold
all that a majority of the voters do, and refuses with `no_majority` otherwise. It then skips and lists these:

| Skipped if | Because it might |
|---|---|
| The fleet changed one of its rows later | Overwrite a newer value |
| It inserts a key that the fleet deleted without its knowing | Revive a row |
| The node no longer knows all that the fleet did meanwhile | Do either. The node knows what is not yet pruned and what its log has, and a snapshot brings 4 MiB of log |
| A later one on one of its rows has been replayed | Undo that one |
| It was written before a new fleet was founded from this directory | Do either, since a new fleet has none of the old one's history |
| It was read from a damaged file | Have a wrong value |
| Its table or column may have been created anew, as after a fork or a restore | Mean another one. With `--force` it goes to the one of that name |

Even `--force` skips a transaction whose table or column the fleet does not have, or has with another type or key, and one that the fleet's
constraints refuse. It also skips any that changes a row of an earlier one that was skipped. Create what is missing, and replay again. A replay follows a rename for 256 decrees after the node last heard from the fleet, and treats a later one as a missing name.
If either side has used force since, or a new fleet was founded, it may treat a dropped table or column as missing too.
Writes that the first two releases stranded follow a rename from before their node's upgrade only if you name it, and only `--force` leaves out what was dropped before it:

```sh
meshrow stranded replay --renamed items=things --renamed things.value=amount
```

An update of a row that is gone does nothing, and changes to dropped tables and columns are left out. A transaction that reaches the
fleet some other way leaves the list. If the node's log no longer had them all, it keeps only the cells that it had not overwritten itself,
and replays everything as one transaction. The list shows the oldest 10,000; `stranded.db` is an ordinary SQLite file with all of them.

One side of a fork may have pruned its own writes, and then cannot tell which rows they changed. Such a node keeps a copy of its old tables in
`set-aside/`, and its status warns until you delete that. Read the copy with SQLite, or give it to `meshrow import`.
