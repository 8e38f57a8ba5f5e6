# Agreeing on decrees

**In short.** Changes to the schema and the members need one order on every node. They are rare, so we agree on each by plain Paxos, which needs no leader and is silent when idle. A voter's disk may have been rolled back, so after each start it first recovers its votes from the others.

## The problem

Schema changes, voters, retirements and seals need one order. They are rare (a seal every 3 to 45 s at most), any member may ask for one, and a voter's disk may be rolled back without its knowing.

## Options

These were compared by reasoning, not built side by side.

| Option | For | Against |
|---|---|---|
| Raft among the voters | Well known; one round trip a decree. | Heartbeats and elections while idle, and a second log beside the one that gossip already spreads. It trusts disks. |
| Merging schemas without agreement | Never refuses. | Two renames of one column, or a drop against an index, have no merge that users would expect. Retirements and seals need an order anyway. |
| Single-decree Paxos for the next number | No leader and no idle traffic. A voter keeps one small record. The ledger is the log. | Three round trips a decree, and proposers can duel. |

We chose the third. One question ("promise this ballot, accept this value if there is one, tell me your vote") and one answer serve all its phases, recovery and force.

## Surviving a rolled-back voter

The starting design says that a restarted voter first recovers its votes from enough others to overlap any majority it was in. Writing out histories showed that reading their votes is not enough.

1. **A lost acceptance.** A accepts, replies and is rolled back. It reads B and C before the proposer's message reaches B. B then accepts, so the value is chosen, yet A and C know nothing of it. So recovery asks twice: the second pass has a higher ballot promised, and the old majority can then never be completed.
2. **A lost promise.** A promises, is rolled back, and recovers before anyone else has promised. Its old promise still counts at the proposer. So a proposer asks its promisers again, and counts one only if it is still in the same run. That is the third round trip.
3. **"I became a voter during this run, so I have lost nothing" is false.** A disk rolled back to before it was seated sees the seating decree a second time. Only the first run of a member that was admitted once skips recovery.
4. **A sole voter has no other voter to ask.** It asks any one other member. In a fleet of two that is complete protection against a decree that the other holds.

The price is availability: with three voters, one down and one restarted, no decree passes until the third returns or an operator uses force. We first kept the count odd, which left a fleet of four with that flaw. Four voters recover from two others, so fleets of four and six now seat everyone; the cost is that an even split decides on neither side. At first the votes survived only one rolled-back voter at a time; [doubles.md](doubles.md#copies-of-two-voters) has the rule for two.

## Truthful refusals

"No majority" tells a client that nothing changed, so it is given only if the value never went out for acceptance. Otherwise the reply is "undecided". A proposer often learns the result from a transaction that another node published, so the ledger keeps digests of the last 256 decrees.

## Force

Force surveys every member for 3 s, since one that is not a voter may hold the newest decree. It refuses if a majority answers, finishes any value that a survivor accepted, and then passes its own decree with all survivors as the quorum. If no voter is left, the lowest member stands in, so two operators who force at once still meet.

Force used while the majority is only cut off forks the decrees. We weighed three responses:

| Response | Result |
|---|---|
| None (the first version) | Each side skipped the other's decree as a duplicate. Schemas diverged and nothing said so. |
| The forced side wins by itself | One forgotten disk that was once forced could, on booting, strand a month of the whole fleet's writes. Letting the unforced side win has the same flaw the other way round. |
| Detect it, keep the sides apart, and let the operator retire one | Chosen. Decrees form a digest chain that summaries carry. It adds no new way to lose data, since retirement already means "start again from a snapshot". |

## Wrong guesses, all found by the simulator or the checker

- **Proposers in a minority retried with ever higher ballots.** That looked harmless, but it outbid every forced attempt: one run reached round 153, and 5 seeds in 3,000 never got out. A proposer now bids higher only when a majority answers.
- **The council trusted failure detection when it changed voters.** Just after force it seated the dead voters again. It now hands over only to voters of whom most have just answered.
- **A retired voter's seat was left for upkeep to refill.** A quick rolling replacement of five nodes wore the council down to two. The replacement now takes the seat in the same decree.

## Force that was outbid every time

With half of six voters wiped, `retire --force` ran out of time in 6 of 100 runs on real processes. A forced attempt listens for 3 s and then bids one round
above the promises that it heard at the start. The survivors begin a hopeless admission or chore every 5 s each, and so had often bid again by then. Being outbid
meant another survey, with the same stale result. Our first scripted history passed without any fix, because its wiped machines were not running and nobody asked for admission.

A large jump in the round would beat stale promises, but not a survivor that bids during the three round trips after it. So for 3 s after its survey a forced attempt
that is outbid bids again at once, with the same acceptors. After that it surveys again, since a majority may have come back.
The cost is that a majority which returns within those 3 s goes unnoticed, which slightly widens the risk of using force while the missing voters are only cut off.

## Voters that outbid each other

Taking turns keeps voters from proposing together, but only until a request has waited past all the turns. Seven proposers then [took 11 s and more for one decree](bugs/rare_starts_outlast_the_promise.md).

A longer rest would slow every small contest. But each voter hears the others' questions, so it knows when an attempt is under way. It now starts none for 1 to 1.5 s after another's latest question. The first round of a slot gets no such way, or a node with a stream of schema changes would keep every slot. Members that are not voters hear no questions, and still only rest.

Seven simulated voters on far links each asked for a decree at once, on eight seeds. With syncs of up to 80, 200 and 400 ms, all seven passed in 5, 7 and 9 to 10 s. Without giving way that took 10 to 13, 16 to 19 and 18 to 25 s. Our first test timed only the first of those decrees, and passed without the fix.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### Schema changes

The reply to a schema change speaks for the agreed schema. So a node that cannot reach a majority refuses even a change that would do nothing.

A write that was made under an older schema still applies. Its dropped columns and tables are skipped, and columns that were added since take their defaults.

A large schema change goes to each voter once, and again only if that copy was lost. Seals wait meanwhile. On a slow link it can outlast its request's timeout, and still pass.
If its node dies during the vote, the voters finish it. At 2 MiB, that holds other decrees up for 10 to 20 s, plus the time to send each voter three more copies.

### Writes during a schema change

Every node shows a schema change at the same place among its origin's writes. For that, the change first waits until a majority of the voters answers, and holds the node's earlier writes. If its time runs out first, nothing changes. It gets `no_majority` if too many voters were down, silent for 0.7 s or recovering, and otherwise `overloaded`.

Once the voters are ready, and until that node knows the outcome, every write there waits. That usually takes a few round trips to the voters, and longer if several nodes change the schema at once. Other nodes' writes do not wait.

While all the voters answer, a write waits for up to its `timeout`, and for at least 2 s. If a voter has been silent for 2 s, the vote counts as *stalled*. A write then waits for only 2 s. One that has waited its time gets `no_majority`, and may be sent again. After a stall of 10 s the node fails health, though reads go on.

The wait for the outcome lasts through the request's timeout, and through a restart. So a node that is cut off just as the voters are offered its change takes no writes until it reaches them. A node that cannot reach them in the first place starts no vote.
