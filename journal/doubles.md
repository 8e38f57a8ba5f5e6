# Weak assumptions in admission, pruning and clocks

Each was found by reading the code, or in a failed seed, and then staged.

| The assumption | The history that broke it | The fix |
|---|---|---|
| A clone's ledger still names the original's address | The clone boots twice while cut off. Its own start has overwritten that address, so it evicts the original | Each origin records its address. A move counts as settled once another member's later transaction is held |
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

The first ran 10,000 seeds at 2440e4f, with the three-plane broadcast. [Testing](../docs/testing.md) has the second.

| Seed | Cause | Outcome |
|---|---|---|
| 1008000281 | A rolled-back disk's report overtook its start. An origin with no known start counted as running, so the report thawed a late write, and a seal cast out an intact member that had taken it | Such an origin vouches for nothing |
| 1008001906 | A retirement named an heir that was replaced before the vote. Its lost disk got a seat, and the majority was gone | A replaced heir takes only the last seat |
| 8000733 | A twin answered a wait truly, and lost its disk before the check | The check leaves out members that had a twin when the wait began |
| 8007445 | One of two voters lost its disk, and its seat was with a newcomer that needed a new admission. That takes force, which the simulated operator did not use | It uses force whenever too few voters are left |
| 9001796 | The simulated operator takes a stale retirement for a finished one, though only its heir had been retired | Open. It should ask again |
| 9003431 | A partition fell while three voters agreed to become four. Two of the three went on counting each other as a majority, so for 5 s, until they finished the decree, `stale_seconds` was too low | A voter that has accepted a change of voters vouches for nobody's freshness, its own included, until it has applied that slot |
