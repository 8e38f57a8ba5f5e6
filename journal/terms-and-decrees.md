# Ordering terms with decrees

[The manual](../docs/internals/terms.md) has the rules. This records how they were chosen.

## The problem

Independent tests of 0.6.0, run by models, lost acknowledged claims in four ways: beside a [lagging leader](bugs/lagging_leader_commits_on_a_minority.md), [moves](bugs/moves_lose_claims.md), a [failed mount](bugs/failed_mount_loses_claims.md) and a [swap of tables](bugs/claim_after_table_swap_is_lost.md). Voters, addresses and the schema change by decree, claims go by term, and nothing ordered the two.

Both simulators had passed. The quick one told every node of new voters at once, and had no schema. The one with whole engines excused any loss in a term that had been *broken*, and so believed the very code that was wrong.

## The model

We extended the design's model in Python with decrees that each node applies late, moves, replaced disks, marks and schema changes. Each variant ran 400 histories. The model has no type annotations, so it is not kept. The quick simulator now has the same faults, on the real code.

| Variant | Histories that fail | How |
|---|---|---|
| All the new rules | 0 | |
| A vote for other voters stops no bundle | 36 | A minority of the voters commits |
| The leader does not halt for a schema change | 88 | A claim runs on a table that was replaced before it was sent |
| In place of the halt, a vote for a schema change stops older bundles | 35 | The same |
| A moved disk counts as lost | 5 | An answer is lost |
| Half of the acceptors gone drops the tail | 5 | The same |
| Most acceptors replaced drops the tail | 4 | The same |
| A restarted run never counts | 315 | Claims stop, though most disks are whole |
| A restarted run counts on a mark that leaves out its bundles | 4 | An answer is lost |

## Schema changes

| Option | Verdict |
|---|---|
| The change's reply waits until the leader has passed it | It covers only that one client. Others may see the change first, and the wait can time out |
| A voter that has accepted the change takes no older bundle | This was the plan, and the model refuted it. A lagging leader saves such a bundle itself, and the handover keeps it in the tail. A closer cannot tell it from one that a silent voter saved before the change, which must be kept |
| End the term, change the schema, and begin another | It is sound, but takes three decrees, and any waiting claim would begin a term in between |
| The leader halts first | **Chosen.** No bundle of the old schema can be made once the change is offered, so every tail is right. The decree keeps its form |

Only changes that concern a linearizable table halt the leader. So a term that waits for a disk holds up no other schema change.

## Changes of voters

Here the vote is enough. A bundle that only a tail keeps travels in the handover, which the new voters decide. A halt would also be wrong, since a retirement must pass while the leader is dead.

An acceptor that has voted holds offers back, and does not decline them. A leader that is declined closes its term at once, and its proposal would compete with the very decree that it must wait for.

## Restarts

A start already records whether the run before it is whole. But that record does not say which start made it, a seal forgets it, and 0.6.0 writes it without looking at its bundles. So the mark now lists the runs whose bundles the disk still has. Such a run answers in the name of the one that the term names, which needs no new message.

## Starting nodes

A booted node [waits for claims that the voters have saved](bugs/booted_node_lacks_saved_claims.md). At first it did so in any term. Then 6 of 300 seeds of the fault simulator never converged, since newcomers waited for a term that only an operator could end. Now nobody waits for a broken term. Where an acceptor's disk is in no machine, the simulator's operator does as the node's message says, and gives `--trust-disk`.

Two checks of the simulators remain eased:

- A peer that waits for claims counts as one that answers, so a newcomer need only hold what that peer held. A newcomer that lacks those very claims passes this check, and only the checks of claims can catch it.
- A bundle may be committed by the term's acceptors after other voters were decreed, if the acceptors have been seated again. That lets pass a bundle that was saved in between, and published afterwards.

The operator gives `--trust-disk` to a node that waits for claims only if [the term truly cannot be closed](bugs/booted_nodes_wait_though_every_disk_is_back.md) without a lost disk.

## The sweeps

```sh
TEST_SEEDS=100000..120000 cargo nextest run -p meshrow-sim --test sim terms::claims_are_ordered
```

Those 20,000 histories of the quick simulator pass, and so did seeds 1,000 to 20,999 one commit earlier. The latter had 1.6 million answers, 47,000 changes of voters, 16,000 replaced disks and 7,000 schema changes.

Two seeds failed for faults of our own new checks. In one, the old voters had been seated again when they committed. In the other, the simulated operator had used force. Of the new planted bugs, random histories missed two, and an older one slipped through too. Each now has a scripted test.

## What is left

**Three voters, one down, and another restarts.** The term could now be closed, but its decree cannot pass: the restarted voter needs both of the others to recover its votes. Its mark shows that its disk has them all. It does not show that no copy of the disk has voted meanwhile, at the same address on another machine. Trusting the mark alone would let two decrees share a number.

A sound way is for voters to remember, in memory, which machine's runs of each other they have last heard. A copy must ask both of the others before it votes, so either can then vouch that there was none. That needs new messages and an id in the mark, and was not built.

Three cheaper proofs fail on paper:

| The proof | Why it fails |
|---|---|
| The survivor's promise is one that the restarted voter knows, so no copy has raised it | The survivor raises it itself when it tries to close the term. And a late question of the dead run can cover a copy's ballot |
| The survivor has run since before this disk's last run ended, and has heard no other run | That last run may itself have come after the copy, and never have recovered. The mark does not say whether it had |
| The survivor's fleet state has no start of another run | Nothing makes a copy's start reach both of the others before it votes. That rule could be added, and would need no memory |

`known_issue_of_three_voters_one_that_restarts_beside_a_dead_one_stops_claims` shows the stop.

**A leader's crash** still pauses the farthest client for over 3 s about once in forty. The floor is 1.5 s of silence and five round trips, and we found no step to remove.

## What it costs

- Claims pause during the vote on a change of a linearizable table. That change takes two more trips to the leader, and is refused without one.
- Claims pause from the vote on new voters until the handover, where they used to pause only for the handover.
- Each save of bundles writes some bytes to shared memory.
- A node that boots or joins waits for the voters' saved claims. That is one commit while the term lives.
- With most acceptors' disks replaced, claims wait for a disk or an operator. They used to resume, with a silent loss.
