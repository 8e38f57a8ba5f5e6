# Which limits are real

We attacked each limit under which data can be old or lost. A limit may stay only after a fix has failed, or with a proof. A proof gives two histories that a node cannot tell apart.
In one of them, a promise demands the very act that is wrong in the other. Where only a choice of ours demands that act, the limit is a trade-off, and is named so.

| Limit | Verdict | What is said afterwards | What is kept | Checked |
|---|---|---|---|---|
| [A subscriber reads slowly](#a-subscriber-reads-slowly) | **Fixed** on the node's machine, once changes have waited. Unread heartbeats are **not proved**. The rest is | `behind` and `sent` | Nothing is displaced | Processes |
| [Which side of old damage is right](#which-side-of-old-damage-is-right) | Proved | The smaller side fails health, and status shows both rows | Both rows, until an operator chooses. Then `displaced-*.sql` | Processes |
| [Bad memory changes a row](#bad-memory) | Proved | The same, once the audit has found it | The same | Processes |
| [An image boots with stale voters](#images-that-look-like-a-power-cut) | [**Fixed**](one-more-voter.md) for one voter's image. A trade-off for several. [Its silence](bugs/image_without_own_writes_stays_silent.md) is proved | Status warns after about 3 s, and the log once it is certain | Its writes merge | Processes |
| [A clone with its memory](#a-clone-with-its-memory) | **Fixed** for its peers at a new address. The rest is proved | Nothing, until the two copies meet | Stranded writes | Simulator |
| [Most voters boot from images](#images-that-look-like-a-power-cut) | A trade-off | Status warns after about 3 s, and counts stranded writes | Stranded writes | Processes |
| [Those voters then lose their seats](bugs/restored_majority_is_cast_out_for_good.md) | **Fixed** if all have booted, and otherwise [**open**](bugs/images_lose_seats_if_one_kept_its_mark.md) | Status counts stranded writes | Stranded writes | Processes |
| [Images of all the first voters, or of a fleet of one](#images-that-decide) | Proved | Both sides report the fork | Stranded writes, and `set-aside/` | Processes |
| [A schema change is forgotten](#images-that-decide) | A trade-off | Its token never passes. Status names the lost disk | It is on no disk | Processes |
| [An image or clone beside the other disk of a pair](#images-that-decide) | Proved | As for any fork | As for any fork | Argument only |
| [A clone passes for a moved voter, beside an image](#images-that-decide) | Proved, if a move needs no operator | As for any fork | As for any fork | Argument only |
| [Force while a voter is only down](#force) | Proved | Force first names the silent. Both sides report the fork | As for any fork | Processes |
| [All copies of a strict write are retired or rolled back](#a-strict-write-loses-its-copies) | Proved for a return after pruning. **Not proved** for an earlier one | Status counts stranded writes | Stranded writes | Existing tests, read |
| [A disk is replaced while other holders are cut off](#a-replaced-disk) | Proved | Status names the old disk. The token does not pass | The write arrives later | Processes |
| [An update misses the undo of its row's insert](#an-update-that-misses-an-undo) | Proved. That the reply does not look for such updates is a trade-off | History lists the update | Undoing the undo restores the row with it | The real undo, in a staged history |
| [A program reads `data.db` itself](#a-program-reads-the-file) | Proved | Nothing can reach that program | Nothing is displaced | Existing tests, read |
| [A read through a second name](#a-read-through-a-second-name) | Proved, while proper readers may read a stopped node's file and stay connected through a start | Every read of that program fails once the node runs | Nothing is displaced | Existing tests, read |
| [All clocks freeze](#frozen-clocks) | Proved | Staleness counts the freeze from the next answer | Nothing is displaced | Existing tests, read |
| [Several images revive a row](#images-that-decide) | Proved where they decide. Otherwise [one cause](bugs/mended_image_passes_on_a_sealed_off_branch.md) is fixed, and [no sweep has shown another](#not-proved) | As for any fork | As for any fork | Simulator |
| [Two old disks clear each other](#not-proved) | **Not proved**, and not reproduced | Unknown | Unknown | Simulator |
| [A fork goes unnoticed](bugs/fork_unnoticed_far_ahead.md) | **Fixed** | Both sides report the fork | Stranded writes | Unit tests |
| [An agent dies behind a cut](#an-agent-that-dies-behind-a-cut) | Proved for a TTL of over 30 s. A trade-off for a shorter one | Its rows go at its TTL | Nothing is displaced | Simulator |
| [A region is split](#a-region-that-is-split) | Proved | The verdicts change at the heal | Nothing is displaced | Simulator |
| [A wrapper passes signals on](#a-wrapper-that-passes-signals-on) | Proved | Nothing | Nothing is displaced | Processes |

## A subscriber reads slowly

We had said that the node cannot see its reader's buffer. On the node's own machine that was wrong, and [it now looks](bugs/slow_reader_is_told_it_is_current.md). Three cases remain.

**The reader stops after a line was written.** In one history it reads the line at once, and in the other a minute later. They are equal up to the write. The first demands a boundary without `behind`,
and bytes that were sent cannot be changed. The node goes on writing such lines until it has seen a change wait. That has no fixed bound, and 0.9 s was seen. On a busy stream they can be [many seconds of work](bugs/steady_slow_reader_is_told_current_again.md). A new reader's ration keeps them few, but one that has kept up has earned more.

**The reader stops while the stream is idle.** Unread heartbeats never count, so the first boundaries after the next change have no `behind`. The node could count them, at the price of a question to the kernel for each idle subscriber. That is not built, since a reader that stops after its last heartbeat is the first case again.

**The lines wait out of sight,** in a proxy, in the reader's library or on another machine. A reader that has applied them takes bytes from the node just as one that has only stored them.
Only a reply from the reader would differ, and a stream of HTTP has none. In both cases the reader can tell by `sent`.

## Which side of old damage is right

Let a row's last write have left every log and history, which takes a day at most. Split the nodes into any two sets, A and B. In one history a client wrote `a`, and the row became `b` on B.
In the other a client wrote `b`, and the row became `a` on A. One flipped bit on a donor is enough for either, since every later joiner copies it.

Every file on every node is the same in both histories, and so is every message from then on. A rule that picks a side therefore destroys the right row in one of them, however large A and B are.
A checksum of the row would not help, since [the damage can come before it](#bad-memory). So [the audit overwrites nothing](audit.md).

That the larger side goes on serving is a trade-off. Were all to refuse, one bit on one machine would take a table from the whole fleet.

## Bad memory

**The node serves the row.** In one history a write brings `b`. In the other it brings `a`, which becomes `b` before any checksum covers it. The node is in the same state, and a read may not wait for a peer.

## Images that look like a power cut

In one history, a fleet loses power at some moment, and a minority never returns. In the other, the majority's disks are imaged at that moment, the fleet runs on, and the images later boot out of the minority's reach.
The disks and all messages are the same. Only the clock differs, and a power cut may last any time. The first fleet must still serve, so the second shows old rows.
One voter's image is no longer enough, since [a majority needs one voter more](one-more-voter.md). But two are. Of seven voters, let two images boot with three voters that were cut off since the images were taken. That is the first history, with two voters lost. Only waiting for every voter tells them apart, and [nodes now do that](bugs/images_of_two_voters_show_old_rows.md).

Any image can also lack a write that only a minority of the voters has. In the twin history that write never reached the node, and that minority is lost. The node must serve in the twin, and may not ask a peer before it shows a write.

That it serves without an operator's word on its disks is a trade-off that we chose. No promise rules out asking for that word.

In both, the nodes warn after about 3 s that their disks could be images, and give no `stale_seconds`.

## A clone with its memory

In one history a machine is cloned with its memory, and the clone runs behind a cut. In the other the machine is paused at that moment, and resumes behind the cut. Every disk, memory and address on that side is the same in both. In the second, the node must go on answering, and four voters of seven must let a booted node serve. So both happen in the first, though the original has gone on with the other three voters.

At a new address, the twin is a process that restarts there while it is cut off. It must answer, so the clone does. But no promise needs its seat, so [that does not count](bugs/clone_with_its_mark_still_counts_as_a_voter.md).

## Images that decide

Each of these is, byte for byte, a history in which the fleet decides without an operator.

| History | Its twin |
|---|---|
| All who were voters at some time boot from images of that time, cut off from later members | That smaller fleet returns from a power cut |
| Of a decree's two voters, one is rolled back and one wiped, while the third was down | There was no decree. Power failed, and one disk was replaced |
| A pair's retired second disk meets an image of the first | The pair returns from a power cut |
| A clone of a voter starts at a new address, and no disk in reach knows that the original ran on | That voter has moved |

The second, in which a schema change is forgotten, is a trade-off that we chose. The fleet could serve rows, and put off decisions until an operator vouches for its disks.
The last twin rests on our own promise that a move needs no operator. The requirements do not demand that.

## Force

A voter that is down and one that is destroyed both send nothing. Nor does a member that joined unseen, or one that never existed. Force must work in the second history of each pair, or a fleet that has lost most voters could never decide again.
It is refused until the operator has named the silent members.

## A strict write loses its copies

In one history, three cut-off members confirm a strict write. One is rolled back, and two are retired. In the other they wrote nothing, one rebooted, and two were destroyed. The rest of the fleet sees the same.
In the second it must prune again. A retired disk that returns after that cannot be merged, since the deletes that its writes might lose to are forgotten.
[Two designs that merged them anyway](starting.md#options) gave wrong results. So the write is stranded, and can be replayed.

This covers only a return after pruning. A retired disk that returns sooner has its writes stranded too, and we have not shown that it must.

## A replaced disk

In one history the old disk showed a write from a member that is now silent. In the other there was no such write, and that member is destroyed. The empty node hears the same, and must join in the second.
Nor may the old disk hold a write back until others have it, since cut-off nodes must show their own writes and each other's.

## An update that misses an undo

Node A undoes an insert, and so deletes its row. However often A asks node B, some answer is the last before A commits. Let the link be cut just after that answer, and take three histories.

| | A | B |
|---|---|---|
| 1 | Commits | Writes nothing |
| 2 | Crashes before its commit | Updates the row |
| 3 | Commits | Updates the row |

A cannot tell the third from the first, where it must delete the row: otherwise no insert could ever be undone. B cannot tell the third from the second, where it must acknowledge the update without waiting for A (promise 10).
So in the third, A has shown the row as deleted, and B has acknowledged an update without knowing of that. After the heal the row either stays deleted, and the update with it, or comes back by the act of a node that never learnt of its delete.
Promise 8 forbids the second, and ranks first. A delete that yields to later updates, or a follow-up that inserts the row again, is that same revival. Only a lock on B's row would avoid the choice, and it would hold B's writes for as long as the cut lasts.

This is [the rule for every delete](../docs/using/conflicts.md) and a concurrent update. An undo keeps more than a plain `DELETE` does, since it spares the row for each update up to B's last answer.
`an_update_that_missed_the_undo_of_an_insert_fares_as_if_it_had_missed_a_plain_delete` runs both. In each, undoing the removal restores the row with B's update, so the update is displaced and not destroyed.

A's reply cannot list the update, since it is the same in the first and third histories. Where no link is cut, it can. So after an undo that deletes rows, A asks every member once more, and lists the updates that it then finds.
It names any member that does not answer, so a list without such a note is complete.

## A program reads the file

Stock SQLite answers from the bytes of its open files. A file in which a bit flipped can be the very file that another write would have made, as far as SQLite checks. No code of ours runs between the flip and the read.

A file that was deleted while its node was down has the bytes of a stopped node's file, which must stay readable. The next node has [no name for it, and no right to another user's descriptors](file-safety.md#a-wipe-under-an-open-connection).

## A read through a second name

SQLite finds a file's WAL and its index by the path. A program that opens `data.db` through a hard link, or a mount of that file alone, finds neither. It reads the main file, and holds only the shared lock that every open connection has. A running node [makes that read fail](second-names.md).

**Another program checkpoints.** The node has been killed, and a proper reader folds its WAL into the file. It copies page 1 first, and that page must be readable, since proper readers use the same bytes afterwards. A read through the second name can then begin, and meet pages from before and after.
Both programs are stock SQLite, and none of our code runs. Any state of the files that prevents this also stops proper readers of a stopped node.

**The node starts in a container.** In one history, a process outside it is in the middle of such a read. In the other, that process is an idle, proper reader on a read-only mount. Both hold the same lock and no other, and the node can see neither's mounts nor its open files.
It must start in the second history, or any idle reader would keep it down. So it starts in the first, and its checkpoint tears the read. [Five other ways](second-names.md#what-remains) were considered.

## Frozen clocks

A machine whose clocks all stood still for an hour is in the state of one that never stopped. That one must call itself fresh, and may not ask a peer before it answers.

## An agent that dies behind a cut

A region is cut off, and the other side hides its leases. In one history an agent lives, and will renew at the last moment of its TTL. In the other it has died just before the heal. No node can tell them apart until that TTL is over.

In the first, the region must go on serving that agent. Copies must match within 30 s of the heal, so the other side shows it too, and therefore does in the second. With a shorter TTL, the region could hold its writes back until each agent had renewed. That would make every heal take up to a TTL.

## A region that is split

Most of a region is cut off from all others. In one history the rest of the region runs on. In the other it has lost power. The same frames reach the larger part in both, and in the second it must stop routing to the dead. So it calls them dead in the first too, as the voters do with any member beyond a cut.

## A wrapper that passes signals on

This holds only while the guard does not trace its descendants, so the bug stays listed as open.

`timeout` catches a signal and passes it to its job. A shell with a trap catches it, and does not. From outside both are a process that catches the signal and waits for a child, and `/proc` does not say what a handler will do. Under the shell, the guard must signal the job, or that would never stop. So it does under `timeout` too.

Waiting to see would only move the doubt, since a job that has had the signal may take any time to end.

## Not proved

- **Several images revive a row, or diverge, though they decide nothing.** [Earlier sweeps](starting.md#what-the-sweeps-added) saw that in 3 of 8,051 histories beyond the fault model, and one cause was then fixed. It has not come back in the 5,484 such histories of the last sweep of 0.5.0, or in [those since](one-more-voter.md#new-seeds). That is evidence, and no proof.
- **[Two old disks clear each other](bugs/two_doubles_cast_out_member.md)** once they have forgotten a refusal. They could remember it, so no twin exists. We staged 24 variants in the simulator, with meetings of 20 ms to 6 s and then 12 s apart. None cast a sound member out.
