# History, undo and the change feed

**In short.** A mistaken `DELETE` reached every node at once, and could not be taken back. Each node now keeps the old values of its own transactions for a day, in separate files. An undo is an ordinary transaction that restores them, and spares whatever others have written since. It costs the origin about 3% more CPU, and other nodes nothing.

## The problem

In a trial, `DELETE FROM routes` removed 500,000 rows from every node, and nothing said who had run it. Importing a backup lost 1,500 later changes, and brought back 200 routes that had been deleted on purpose.
A remedy has to be on before the incident. So it may cost nothing on a node that only applies, and under a tenth on an origin.

## Where the old values go

| Option | Why not |
|---|---|
| In the transaction | Every node would receive and log about twice the bytes |
| A table in `data.db` | More B-tree work on the writer, and snapshots and backups would carry deleted values |
| The note of the log's record | It would be as durable as the write. But the writer would sum and sync those bytes, the log would hold less for peers, and a full disk would fail the write |
| **Files of their own, on the origin** | Chosen. A kill can lose the last moments, and only the origin can undo |

Capture copies each old value straight from SQLite into a buffer. The effects' codec would be more compact, but takes owned values, and so an allocation for each text. The writer then adds the batch's entries to a queue.
A thread writes them, and rests 10 ms, so a busy writer never wakes it. Nothing is indexed or counted on the way in. A search reads the files, which is rare and bounded by their size.

## Gaps are computed, and not recorded

A record that says "something was lost here" is lost in just the cases that matter. Instead each entry names the time of its origin's previous write, and so covers a span.
The asking node knows from its fleet state when each origin last wrote. Whatever the members' spans leave uncovered is a gap, be it from a full queue, a kill, damage, `rm`, a purge, an upgrade or a retired member.

The fleet remembers only the end of a closed origin, and not its last write. Each node therefore keeps that for its own runs. For a retired member nobody does, so it shows as a gap even if it never wrote.

## What "written since" means

- **Versions** say who last wrote a cell, but are pruned within seconds in a small fleet. Holding them for a day would cost every node.
- **Values** alone miss a cell that was given the same value. Worse, they bring back a key that was inserted again and then deleted on purpose. They are the last guard, and all that `--force` has where history is missing.
- **The writes themselves** were chosen. The holder's log has the recent ones. For older ones, it sends a Bloom filter of the rows to the members that wrote them, which search their own histories. Spans again say whether anything is missing.

The first idea was that "since" means a later stamp. But a large `DELETE` runs for seconds on a private view, and is stamped at its end. Peers' updates in that time have earlier stamps, were visible everywhere, and are not in its old values.
A delete on a cut-off node is the same. So each entry has what its node held before it ran, sampled seldom enough to take about 300 bytes a second. Everything beyond that is a rival, and the undo aims at the row as it would be without the transaction.

A rival with an earlier stamp may itself have lost to a write that the transaction saw. So the search goes back once more, to the earliest rival's stamp. The rivals' inserts and deletes are merged by the conflict rule, which gives [the row to aim at](bugs/undo_keeps_the_mistake_where_a_peer_reinserted.md).

## The undo is ordinary SQL

This section and the next describe 0.5.0. [Undo has since been rebuilt](undo.md).

It is a script of guarded statements, each run once for each row, as `COPY` is. Handing the writer ready effects would be quicker. But it would be one more path for large writes, and would go round constraints, grants and capture. As it is, an undo can be undone.

## Edits made while it runs

We first accepted that an undo beats concurrent edits, as any transaction does. In the incident under load, that lost 7 of 6,308 edits to the deleted routes: those on their way when the undo got its stamp. With the stamp taken at the end of a slow run, it would be seconds' worth.

Dropping the undo's effects on such rows at its commit would still lose those in flight, and its pages are written by then. An earlier stamp would break its origin's order.
So afterwards the holder asks each member for its last write, once that member holds the undo. No later write can lose to it. The holder then writes back what the undo has overwritten, and checks that write in the same way.

An independent check, run by a model, killed the holder just after the undo's commit. The repeat then did nothing, and 66 edits stayed overwritten. The holder now notes on disk that an undo is unfinished, and the writer syncs an undo's entry before its commit. It does [the same for each follow-up](bugs/undo_leaves_edits_overwritten.md).

## What it costs

The commit that added history ran against its parent, alternately, on an idle machine with 32 cores. Three nodes of two cores had 500,000 rows, and one took 20,000 row changes a second.

| Four runs of each | Without | With |
|---|---|---|
| CPU for a row on the origin, µs | 69.4, 61.6, 64.3, 63.2 | 65.8, 64.0, 65.7, 65.8 |
| The same on a node that only applies | 26.3, 20.2, 21.9, 20.2 | 24.1, 20.4, 21.7, 22.9 |
| `UPDATE` of 500,000 rows on one node, s | 7.9, 5.7, 6.0, 6.5 | 5.6, 5.7, 5.9, 6.0 |
| `DELETE` of them | 11.5, 4.9, 10.4, 9.3 | 7.4, 5.1, 5.3, 7.5 |

That is about 2 µs a row on the origin, or 3%, and 4% in the worst pair. The other rows differ by less than their own runs do. In a profile of the origin, the history thread has 0.9% of the samples, and copying old values 0.4%.

## The incident again

Three nodes in three regions shared twelve cores of a busy machine, with their files in memory. They took 5,500 row changes a second, a twentieth of which updated or inserted the routes in question.

| Three runs | |
|---|---|
| `DELETE` of 500,000 routes | 9.4, 10.1, 9.0 s |
| From its reply until the undo was readable everywhere, with the search and a preview | 33, 38, 30 s |
| Of that, `history` and the preview | 0.4 and 4.0, 0.5 and 5.4, 0.4 and 3.4 s |
| Acknowledged edits lost, of about 9,500 in each | None |
| Longest wait of a small write, on the holder and elsewhere | 7.0 and 0.07, 8.4 and 0.08, 6.7 and 0.06 s |

The 1,500 changes were kept and the 200 routes stayed deleted each time. The holder's own clients also inserted some of those keys, and for that a slow write runs again while it holds such writes back.
When the undo still ran once, on the writer, and did not look for edits afterwards, one run took 21 s. Reading these transactions from the feed gave 0.8 to 0.9 million lines a second by `curl`, and 0.2 million by `meshrow changes`.

## The feed reads the log

It asks the log for the versions between its cursor and the committed fleet state, as a peer's pull does. A missing version is a gap by construction, so new ways to catch up need not tell it anything.

A client's token could not serve as the cursor. Its times are rounded and it may cover more than was seen, which is safe for waiting and would skip transactions here. The cursor has exact versions, at about 15 bytes for each origin.
That is 13 KB at 900 nodes, so it comes after each burst and at most at 100 KB/s, and not with each transaction.
