# The simulator

All figures here are simulated.

## The problem

Pruning, retirement and restored disks interact in ways that we could not reason out, and a real fleet reaches each such history once in thousands of runs.

## Choices

- **Real protocol, model host.** With SQLite and files inside, every run would pay for them and could depend on threads. With tables in memory a run of about 105 simulated seconds takes 0.15 to 0.3 s of one core.
- **Witness rows, not a shadow ledger.** The checks read what a node holds from its tables, so a ledger that is wrong cannot vouch for itself.
- **Each seed has only some kinds of fault.** A seal needs every member, so it is rare while all of them strike. Every fourth seed has only crashes, partitions and old disks, because the two worst bugs were there.
- **A delayed copy was the wrong model of a snapshot.** It passed 4,000 seeds. With the real transfer protocol in its place, 4 seeds in 2,000 deadlocked.

## What it found

The first 200 seeds failed 9 times, 3 of them through a wrong check. The rate is how often a bug showed in the sweep that found it.

| Bug | Effect | Rate | Fix |
|---|---|---|---|
| A seal left open an ended origin that stopped short of its point | A restored disk's unsent write was refused as too old and not stranded; decrees stuck | 1 in 6,000 | The seal closes such an origin |
| A rolled-back disk that started alone counted its new origin as word from its member | It applied seals without its own lost writes: silent, permanent divergence | 1 in 20,000 | A seal waits until every open origin has reached its point |
| A machine replaced during a strict write answered under two member ids | Confirmed with one copy | 6 in 200 | Copies are counted by address |
| A starting node trusted a summary sent before it started | Stale answers | 5 in 3,000, with the next | Summaries echo the asker's run |
| It skipped the tail of an ended origin that its peers held | Stale answers | | It waits for a running peer's claim |
| It took its own pause for its peers' silence | Stale answers | 1 in 6,000 | A stall restarts the wait |
| A disk whose backup had run handed peers an unsent write just before a seal | Healthy members cast out | 1 in 20,000 | That disk strands the write |
| A seal stayed undecided while such a write spread | Every node cast out, with no donor left | 1 in 12,000 | No node publishes a seal that closes it out |
| A node that retired itself hid the only copy of that decree | It never rejoined | About 8 in 3,000 | It offers its log and snapshot to those who do not know |
| Only a running node gave snapshots | A restarting fleet, or a copied disk, deadlocked | 1 in 3,000; 2 in 2,000 | Whoever offers transactions gives a snapshot |
| Two nodes each waited for the other to relay a snapshot | Two minutes' stall | 1 in 2,000 | The higher address refuses after 2 s |
| Two starting nodes each waited for an origin of the other's that was over before it arrived | The fleet never started | 2 in 20,000 | A starting peer's ended origins are not waited for |
| A rolled-back node lacked decrees that lay in its own ended origin | Never converged | Fixed history | It takes a snapshot after 3 s |
| A copied disk or new joiner between the sides of a fork | It waited for ever, or joined the side being dropped | 1 in 6,000; fixed history | It shuns the other side, and takes the snapshot of whoever retired it |
| Three faults in the council | Force never passed, or was needed without cause | | See [decrees](decrees.md) |

Both bugs that could make rows diverge showed with a disk rolled back unseen.

## Where the checks were wrong

| The check said | Why it was wrong | Now |
|---|---|---|
| A strict write had one copy | The second was a disk copied to another machine | Restored disks count as copies |
| Force reused a decree's number | Every disk that held the first decree was destroyed | A reuse is excused only while an operator is forcing. Any lasting split still fails to converge |
| An intact node answered stale | Its only peers had been destroyed, or were retired | Those count as out of reach |

### Two seeds that asked for the impossible

Seeds 505543 and 501618 failed for a long time. Both boot a disk that was rolled back unseen, with no peer in reach, after a seal has left out what it holds. They were judged apart from the protocol's design, against the promises.

**505543, no stale answers.** An intact node starts beside that disk, its only running peer, and answers without six of the disk's writes. The check wanted everything that all running peers held. But this node had itself applied the seal that closes that origin, and may have pruned markers by it. Taking the writes could bring a deleted row back (promise 8), and waiting for them is waiting for ever. The node lacked nothing of the fleet's history; it was the peer that was stale. The check now leaves out exactly the writes that a seal among the node's own decrees leaves out. It reads that from the decrees' text and not from a ledger, so a ledger that wrongly closed an origin still fails.

**501618, stranding.** An empty node joins through that disk, answers, and is cast out when the rest of the fleet returns. Until then it sees just what it would see if the disk were intact and the other member destroyed, and in that history promise 6 needs it to join. After that it holds transactions that a seal left out, so it cannot stay. The old check agreed: it excused a member whose sponsor's disk was lost, and failed here only because the newcomer saw the seal a tenth of a second before its sponsor did.

That old excuse was also far too wide. It covered, for the rest of a run, any member with a lost or retired sponsor anywhere up its line. Now a member is excused only if a seal leaves out something that it held when it first answered, or if it has such a sponsor (or a rolled-back one) and some member still has no record of it. The excuse is judged once, when the node is cast out.

## Staging late writes

After the [promises](sealing.md#late-writes) went in, 8,000 ordinary seeds passed, but only 16 of them reached a reopening. So seeds from 1,000,000,000 add a fault that stages the history on purpose, and 4 in 10 reach one. The first 3,000 failed 32 times.

| Bug | Effect | Fix |
|---|---|---|
| The seal's proposer was itself the rolled-back disk, and the members had reported on the other copy's origin | A healthy member cast out | A proposer that has restarted passes one other decree first, and waits for reports written after it |
| Two starts of one member in the same microsecond looked as if each came after the other | No seal ever again | Starts are compared by stamp |
| A rolled-back disk waited at its gate for what its peers withheld | It never started | A starting member also vouches or steps down |
| Newcomers took the refused write from each other, were turned away, and took it again | They never joined | A newcomer keeps the promises too, ignores other newcomers while a sponsor may answer, and copies the peer that turned it away |
| An outcast alone held a decree, and refused every donor for lacking it | It never came back | A donor may lack one decree. Allowing any stale donor more than doubled the stranded writes |
| A sole voter recovered its votes from the members that it knew at its start, all since replaced | Decrees stuck | It asks the current members |

## A planted bug that only a lucky seed caught

`no-hidden-updates` went uncaught after an unrelated change to sealing moved what the first 200 seeds draw. The merge rule's own test used only effects of
format 1, in which an insert's era is its stamp, and there the bug changes nothing. `any-region` and `no-schema-dependency` also hung on one seed each.
Each now has a directed test. A planted bug that only random faults catch means that a directed test is missing.

## The sweep at 50f4c39

20,000 new seeds passed in a release build: 11,000 plain ones, and 3,000 of each of the first three staged kinds. Of 1,000 that roll several disks back together, 4 failed.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### The checks

Each transaction begins and ends by writing its serial number to two witness rows. The tables alone then say which transactions a node holds, so the checks do not rely on the fleet state.

| Check | It fails when | Planted with `--bug` |
|---|---|---|
| Saved | A disk lacks a write that it acknowledged, drops one without stranding it, or stops or leaves as if a peer had one that none has | `acknowledge-before-sync` |
| Strict | A write is confirmed with fewer than two other machines holding it, or is lost while one of them lives | `confirm-at-once` |
| Whole | An origin's two witness rows differ | `torn-transaction` |
| Forward | A disk holds less than it has shown | `show-before-sync` |
| Ordered | A write is applied out of its origin's order | `apply-on-arrival` |
| Converges | Nodes differ, or one does not answer, 30 s after healing | `no-repair` |
| Same winner | A row differs from a replay of the held transactions by the conflict rule | `last-arrival-wins` |
| Stays deleted | A row exists that the replay does not have | `prune-by-age` |
| One schema | Two decrees get one number without force, unless every disk that accepted the first was rolled back unseen or replaced, some of each, and no voter's disk still has it; or equal decrees give different schemas | `decide-alone` |
| Local | A node that its mark covers and that hears from nobody does not answer within 8 s, unless its clone has started in its name and a peer that holds that start has spoken to it | `wait-for-peers` |
| No stale answers | A member that no mark covers answers before a proven member or a majority of the voters holds its start. Or a node starts answering without something that all its running peers held, unless a seal that it has applied leaves that out. Or a new one answers unadmitted, or without what a majority of the voters and its region's peers held at its admission | `answer-early` |
| Pruning | Something is left after step 5 | `never-prune` |
| Tokens | The fleet state and the tables disagree about holding a write or a position, or a write shows before the token that it was made after | |
| Decrees | A reply was untrue, a node took itself for up to date without an agreed decree, a decree left voters of whom half had never started, a voter that has heard all the others for 5 s does not vote, or a healed fleet cannot pass a decree | |
| Stranding | A disk that nobody vouches for starts as its member at another address. Or a member is expelled, unless it was retired or rolled back unseen, or its clone has started in its name | |
| Shut out | An evicted node answers 30 s after healing, a later write crosses between it and the fleet, or a node joins without a ticket | |
| Health | An engine panics, spins, or rejects a sound frame | |

Those bugs are planted in the model host. Others are planted in the protocol's own source.
