# Pruning by an agreed seal

**In short.** A tombstone can go only once no older write can still arrive. If each node worked that moment out for itself, any flaw in the rule would make copies differ in silence. So members report what they hold, and the voters fix the moment in a decree, called a *seal*. A node that disagrees with a seal finds out, and starts again from a snapshot.

## The problem

A marker may go only when nothing older can still arrive. Pruning by age diverged in 7,718 of the 50,000 histories that the starting design modelled, so the prune point has to come from what members report. The hard part is an origin that has ended: by a restart, a restored backup or a retirement. Different members hold different amounts of it, and more of it may be in a queue, on the wire, or on a disk that is switched off.

## Options

These were compared by reasoning through histories, not by measurement. The one that shipped is tested by the simulator.

1. **Each node computes the prune point and each origin's end from reports** (the starting design). It needs no agreement, but convergence rests on every node reaching the same end. We found a history that its rule ("refuse the ended origin's own connections, never relays") misses: relay X forwards a transaction before applying it, and dies; Y reports on the origin; the frame, long delayed, reaches Y from X, who is a member. Y now holds more than the end that others computed, for ever. Any such hole is silent divergence.
2. **Reports carry a hash of what is held, and history is sealed when all hashes match.** It is small, but with 900 members restarting now and then, the set of ended origins changes faster than three rounds of reports, so the hashes may never agree.
3. **Reports as in 1, but the result is a decree.** One Paxos round for each report period. Pruning already needs every member, so needing a majority of voters costs no availability.

We chose 3. Convergence no longer depends on the reporting rules being airtight: the seal says what history is, and a node that holds more finds out and starts again from a snapshot. The rules only have to make that rare.

## Details that took a second try

- **Claims are dependencies.** A first draft listed, in each report, how much the author held of each ended origin. With one member away for hours during a rolling restart of 900, that is 900 entries in each of 20 reports a second, about 250 KB/s to every node. Now a report *depends* on the ended origin's last transaction, once for each author, and the existing ordering code fetches what is claimed. A restart costs 32 bytes in one report of each member.
- **The seal does not carry the proposer's holdings.** If the proposer died holding the only copy of part of them, the decree would be decided and could never be published, which blocks the retirement that would mend it. It names only what every member has reported holding.
- **Row transactions do not depend on seals.** They depend on the latest schema decree, and only the first one after it says so. Otherwise each seal would put a blip in the lag of every origin.
- **A retirement applies even where the member is unknown.** Its record may be in the log of a sponsor that died.
- **Ended origins are frozen.** Their transactions are admitted only when a running origin depends on them. This closes the history under option 1: Y holds the delayed transaction in its inbox until it expires.
- **Closed origins are remembered, outside summaries.** A returning disk has to know which of its writes the fleet kept, to strand the others and only those.
- **No reports while nothing awaits a seal**, so an idle fleet does not sync its disks.

## Late writes

This section describes 0.1.0. [The next](#frozen-starts) says what replaced it.

"Rare" was not good enough. A disk that is rolled back unseen can return with an unsent write after its other copy has reported past it. A member that took the write while the seal was on its way was cast out, and its own acknowledged writes were stranded. The window is not small: a member that is cut off after its report never hears of the seal at all. A first fix held such a write back only if the node could itself see that a seal was possible.

Now a settled report is a promise to take nothing that the next seal could leave out. The argument that no seal exceeds a member Y that keeps it:

1. The proposer holds Y's settled report, written since the last seal, retirement or reopening. That depends on the tip of every ended origin that Y held and on the start that ended it, so the proposer holds as much.
2. After that report Y takes no start at or before the point, and no more of an origin that is retired or stops short of it. A seal closes only those.
3. Y cannot take an origin for running that the proposer closes. The proposer's *heard* report depends on the later start, and Y holds that report. Where lineages overlap in time the seal waits until its point is past the overlap.
4. A member that the proposer does not know of holds its sponsor's settled report and keeps that promise. No sponsor takes a newcomer that holds what the sponsor would refuse.

With the promise switched off (mutant `break-promises`), 19 of 500 seeds that stage late writes cast out a healthy member. With it, none of 4,000.

The hard part was letting go of a promise.

| Design | Ordinary seeds | Why |
|---|---|---|
| Wait for a `Reopen` decree | 4 of 3,000 never converged | Most voters were destroyed, and promise 6 does not wait for an operator |
| After 6 s without one, drop the whole promise if a known member holds the write; after 12 s tell unknown ones to step down | 3 of 8,000 cast out an intact member | The withholder cannot tell a sound peer from an unsound one |
| The holder judges itself, and vouches for single origins (shipped) | 0 of 8,000 | It knows what its disk came with, and through whom it joined |

At first every decree voided the settled reports, which made the argument shorter. The promise checker then ran two schema changes a second, and the fleet never pruned.

We also considered refusing every start that does not follow from its member's last report. That is airtight and simple, but it strands all that a restored virtual machine writes while cut off, which today is kept.

### What the argument does not cover

No seed has reached these. Each needs an unseen rollback, a seal on its way, and more.

- A backup made in the instant between a member's being recorded and its first start. Reports do not depend on first starts, since with 900 members that is 13 MB to each node. The two copies must also each reach a different part of the fleet, for two rounds of reports that both parts share.
- With no majority in reach, a member that can get vouched-for writes only by a snapshot withdraws its promise for snapshots, and could then take one from the wrong donor.
- With no majority in reach, a rolled-back disk that has fetched its lost writes and restarted again passes for sound, and may vouch for a third member's origin.

## Frozen starts

Promises had two causes: newcomers that a sponsor alone had recorded, and starts that branch off their member's line.
[Admission by decree](admission.md) removed the first. The second is now refused where it enters: a start is frozen unless it depends on
the last transaction that the node holds of its member, and only the reports of a member's newest run count. Promises, reopenings,
withdrawals and vouching messages are gone.

Nodes can disagree on whether a start is in line, since one may lack the other branch. So a frozen start is still taken when another
member's transaction depends on it. The argument that no seal leaves out what a member holds:

1. A seal rests on a *heard* report of the member's newest run, and every other member holds that before it is *settled*.
2. A node that holds that report finds every start frozen that does not follow it.
3. So the first member to take a branching start did so before it was settled. Its settled report depends on the start, and the proposer
   holds it. If the branch is the newer run, the seal also needs that run's reports, which name all else that its disk holds.

The three histories above:

| History | Now | Test, in `sim/tests/sim/late_writes.rs` |
|---|---|---|
| A backup from between joining and the first start | Closed. An admission names one run, and the backup needs another decree. That voids all reports, and later ones name the member's first start | `a_backup_from_between_…` |
| A promise withdrawn for snapshots | Impossible: there are no promises. An image names its maker, and is refused if that is a frozen branch | `without_a_majority_members_take_…` |
| A rolled-back disk that fetched its lost writes and restarted | Closed. It fetches them, by pull or snapshot, only once a peer has all that it could bring in late | `a_disk_that_holds_a_late_write_…` |

The argument assumes that one member at a time has a double, as vote recovery does. Two doubles that meet [count for each other](bugs/two_doubles_cast_out_member.md) only
while no member refuses them. If they get past that, the seal still decides, and a member that took their writes starts again from a snapshot.

## 900 members

`--example large 900`, simulated. Joining and pruning needed nothing. Replacing 45 members did.

- **Replacements outbid each other.** Each proposed its own retirement at once. With 300 members, 15 took 20 s and a schema change meanwhile took 1.7 s. In 0.1.0 they took turns in the order of their starts: 45 took 30 s, and the schema change 0.4 s. One voter now [admits them in batches](admission.md).
- **Every retirement made all members report within 6 s**, because a member that had planned a claim made it even after another's had arrived.
- **Checking a seal was quadratic** in the origins that it names, and the first one names them all. Choosing voters sorted the fleet seven times, twice a second.

## A side effect

Once nothing at or below the prune point can arrive, a live row's versions are as useless as an old marker. Both are dropped, so version metadata is proportional to the last few minutes' writes and not to the table.
