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

## Still open

A disk that is rolled back unseen, booted while cut off, and holds an unsent write that another copy of it has reported past, can still cast out the healthy members that take the write just before a seal. They start again from a snapshot, and their own unspread writes are stranded. Closing this needs a decree before any node takes a transaction older than what it has reported as settled.

Seed 507439 reached that history, and the window is now narrower. A running node no longer takes such a write for a start's sake once the reports that it holds allow a seal to close the origin. A node that lacks one of those reports, or is starting, still takes it. The first version also held back starting nodes, and seed 208091 then never converged: the node waited at its gate for the write, and the seal for its vote.

Of 30,000 seeds (10,000 each from 200000, 500000 and 700000) two still fail. Both boot a disk that was rolled back unseen with no peer in reach, after a seal has left out what it holds:

- **505543, stale answers.** An intact node starts beside that disk, and answers without its sealed-off writes.
- **501618, stranding.** A new node joins with that disk as its only peer, and is cast out with it when the rest of the fleet returns.

In both, the honest node has no way to know, and the check may be asking for more than the manual promises. The checks are unchanged until someone other than the protocol's author has judged that.
