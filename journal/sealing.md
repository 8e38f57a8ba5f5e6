# Pruning by an agreed seal

## The problem

A marker may go only when nothing older can still arrive. Pruning by age diverged in 7,718 of the 50,000 histories that the starting design modelled, so the prune point has to come from what members report. The hard part is an origin that has ended: by a restart, a restored backup or a retirement. Different members hold different amounts of it, and more of it may be in a queue, on the wire, or on a disk that is switched off.

## Options

These were compared by reasoning through histories, not by measurement. The one that shipped is tested by the simulator.

1. **Each node computes the prune point and each origin's end from reports** (the starting design). It needs no agreement, but convergence rests on every node reaching the same end. We found a history that its rule ("refuse the ended origin's own connections, never relays") misses: relay X forwards a transaction before applying it, and dies; Y reports on the origin; the frame, long delayed, reaches Y from X, who is a member. Y now holds more than the end that others computed, for ever. Any such hole is silent divergence.
2. **Reports carry a hash of what is held, and history is sealed when all hashes match.** It is small, but with 900 members restarting now and then, the set of ended origins changes faster than three rounds of reports, so the hashes may never agree.
3. **Reports as in 1, but the result is a decree.** One Paxos round for each report period. Pruning already needs every member, so needing a majority of voters costs no availability.

We chose 3. Convergence no longer depends on the reporting rules being airtight: the seal says what history is, and a node that holds more finds out and starts again from a snapshot. The rules only have to make that rare.

## Details that took a second try

- **Claims are dependencies.** A first draft listed, in each report, how much the author held of each ended origin. With one member away for hours during a rolling restart of 900, that is 900 entries in each of 20 reports a second, about 250 KB/s to every node. Now a report *depends* on the ended origin's last transaction, and only if no applied start or report already does. A normal restart adds nothing, and the existing ordering code fetches what is claimed.
- **The seal does not carry the proposer's holdings.** If the proposer died holding the only copy of part of them, the decree would be decided and could never be published, which blocks the retirement that would mend it. It names only what every member has reported holding.
- **Row transactions do not depend on seals.** They depend on the latest schema decree, and only the first one after it says so. Otherwise each seal would put a blip in the lag of every origin.
- **A retirement applies even where the member is unknown.** Its record may be in the log of a sponsor that died.
- **Ended origins are frozen.** Their transactions are admitted only when a running origin depends on them. This closes the history under option 1: Y holds the delayed transaction in its inbox until it expires.
- **Closed origins are remembered, outside summaries.** A returning disk has to know which of its writes the fleet kept, to strand the others and only those.
- **No reports while nothing awaits a seal**, so an idle fleet does not sync its disks.

## A side effect

Once nothing at or below the prune point can arrive, a live row's versions are as useless as an old marker. Both are dropped, so version metadata is proportional to the last few minutes' writes and not to the table.
