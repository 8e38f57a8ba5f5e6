# The fleet state records each replay

## The problem

Two nodes can list one stranded write. In 0.5.0 a replay was known from its idempotency key, its node's `stranded.db` and the logs. A snapshot carries none of those, so [a second node could replay or discard the write](bugs/two_nodes_replay_one_write.md) once the first had lost its list. And `--force` went on without the members that could have told it.

## Options

| Record | Why it lost or won |
|---|---|
| A decree before the replay | If the node is then lost, the others drop their copies of a write that was never replayed |
| A decree after it | A crash between the two leaves the bug |
| **Spans in the replay's own head** | No crash parts them from the write, and they are lost or stranded with it |

## The design

Every replay names its writes, and [the fleet state](../crates/core/src/fleet_state/replays.rs) keeps the spans. A node claims its writes, gets all that every member holds, and only then looks at the record. So `--force` cannot pass an absent member: a node that is cut off sees the same whether or not another has replayed the write.

A keyed write's retry succeeds as soon as its node holds the replay. That replaced the empty transactions which 0.5.0 wrote to use up keys.

**The record must stay small,** since it is kept for good. Each replay's span reaches back to the write before it, so spans join. A list that is replayed whole takes one entry for each origin, however long it is.

**A replay can be stranded in its turn,** while another node still lists the first write. The list therefore keeps what each stranded replay named, and its own replay names that again. Claims are by origin, so that those two nodes exclude each other too.

**Spans are kept by the run that replayed them.** The first draft kept one set. If the log had lost a stranded replay, the node took what it had named from the difference between its own record and the fleet's. But that difference is empty exactly when another node has replayed the same write, which is the case that matters.

**No span is named twice.** A replay leaves out what the record has already. Otherwise a stranded replay would overlap earlier, honest ones, and pass for a repeat.

**What was read from a damaged file names only a hash of the effects that it wrote.** A part may be missing, so it must not stand for another node's sound copy, or confirm a retry. The hash still keeps a crash from repeating it.

**Two discards at once both reported the write.** The second found it discarded, and counted it all the same. Two of the first twelve seeds of the random test showed that. A discard now counts only what it gave up itself.

## A damaged copy and a sound one

At first the hash named only the stamps. A sound copy of the same writes then had the same hash, and left its list as replayed, though only it surely had the right values. The hash now differs.

So the sound copy can be replayed after the damaged one. A plain replay skips it, since its rows have changed. Refusing a forced one would keep the damage for good, and writing every cell [undid later writes](bugs/second_replay_overwrites_later_writes.md).

The first design gave each damaged write a second name, and watched only the writes that were so named. Three rounds of special cases followed, and [each left a loss](bugs/second_copy_loses_writes.md), since a list does not show all that it stands for. Now there is one rule.

**A damaged replay stands for every write that its node may have held.** It names one span for each such origin, from the start to the last write that it had of that origin. No span is named twice, so the replay that has this name is the first. It also names the latest write that it took from each origin, under a name that only it uses.

**Each cell goes by who has written it since that first replay.** A client's value stays. A replay's value may be right or newer, so a row that differs stays listed. Only a sound copy overrules it, with proof that it came from a damaged copy that had no other writes. Any other cell is written.

The spans also cover writes that the damaged copy had lost or left out. If its record of the fleet was unreadable, they run to its last write of any origin, and so can cover some that it never had. A node that cannot tell what has changed since keeps those listed, even with `--force`. We had avoided that cost at first, but a listed write is safe and an overwritten one is not.

Two simpler rules lost, on paper. One span for all origins would hold back the lists of unrelated nodes. Never overruling a replay would leave each damaged value to be mended by hand, which the manual promises to do.

## Replays of 0.5.0

Those have a key and are not in the record, since some nodes would have applied them before format 6 and some after. A node that still lists such a write finds the old traces, and names the write in an empty transaction. If 0.5.0 had already lost every trace, nothing can tell.

## Rare cases

- A plain replay also skips a transaction that updates a row which is not there, or inserts one that a replayed transaction deleted without its node seeing that, if an earlier run of `replay` changed the row.
- It leaves out an insert that had lost to another stranded transaction's delete, and replays the rest of that transaction.
- The name of a table or column that was dropped before the write was stranded is not known. `--force` then replays the rest of the transaction, and says so.
- Transactions that were read from a file and not from the log are whole only together. If the list has any, all of it is replayed or skipped as one, except for a damaged file's rows that a table refuses. Such a copy does not stand for another node's sound one.
- If two nodes replay or discard at the same moment, one waits for the other.
- A replay can be stranded in its turn. If only some of its writes have been replayed or discarded since, even `--force` skips it. The operator must make the rest by hand, and discard it.
