# A node that came back as a new member ran a keyed write again

**Found by** an independent test, run by a model.

**How it showed.** A node confirmed a strict keyed write. It went back to a copy, a backup, or an image from before a move, and got the write from its peers. The retry then ran again.

**Cause.** Keys were regained by member id, and each of those disks starts as a new member. A client knows only the node.

**Fixed for good** by [the memory of keys](../key-memory.md), which replaced all that follows. The lists never closed the last cases.

**The fix of 0.5.0.** From format 5 on, the fleet's list names a key's node by a hash of its name. A member's first start takes over what the list has under its name. That step is the note of the start's log record,
so recovery repeats it. A late write of a replaced member with the same name brings its key too.

**Cost.** A first start reads the whole list. Nodes that share a name refuse each other's earlier keys.

**Keys that had left the list** still ran twice. Other nodes can fill the list in 8 minutes, so a node that was down that long lost even the writes that it had in flight, which are the ones that clients repeat.
Keys that leave the list now go into a second store of 1,000,000, which snapshots carry too. When that is full, the names that have most lose their oldest. So up to five names keep all of their 200,000, and each of 900 keeps at least its latest 1,100, however long it is away.
A node that has lost both `data.db` and `replies.db` takes its keys from there too. The store takes 8 MB, and is written anew after each 250,000 keys. That commit took 60 to 210 ms on an overloaded machine.

**Keys from before format 5** are listed under a member's id. The format's decree now adds an entry under each member's name that leads to that id, so a first start takes those keys too.

**Keys that have left both stores** cannot be judged. The second store notes which names have lost keys for lack of room. A damaged or rolled-back node of such a name, without its own record of those keys, refuses every key that it does not know.

**Cost.** It does so until it leaves and starts empty.

**Still open for an empty disk.** In 36625aef a node that started empty refused too, and we undid that part. Once six nodes had each used more than their share, every disk that was replaced under its host's name refused all keyed writes for good. The only remedy was a new name, under which even its latest keys run again. So that was worse than the bug, which needs a retry after more than 1,000,000 later keyed writes.

**An old copy** of the node's own directory refused only if it lacked the oldest listed key of its name. But its own list is merged with the donor's, so it could know the oldest and lack later ones. A test of the refusal found this.
Judging the donor's list alone would not do, since a donor that once took a snapshot can have the same hole. But a dropped key is followed by others of its name in the second store. So the node now also refuses if an unknown key there follows a known one, among its latest 200,000.
A copy with no replies also passed for an empty disk, and now counts as the node's own. The tests whose names begin with `a_nodes_own_old_copy_refuses` show both.

**Cost.** Once a name has lost keys, a copy that lacks any in the second store refuses, even if it has all that were dropped.

**What remains.** Version 0.4.0 kept no trace of keys that left the list. Those run again on a new member, as they did before the upgrade.

**Why the refusal cannot end.** Keys are opaque. Take a key of which no surviving disk has a trace. A history in which it was used, and one in which it is new, leave the same disks and send the same request.
So a node that refuses the first refuses the second, at any later time too. It must refuse fresh keys for ever, or run some old ones, or the fleet must keep a trace of each.

| Option | Why it lost |
|---|---|
| Keep 200,000 for every name on every node | It is the only whole fix. It takes 1.4 GB at 900 nodes, in each snapshot too, and grows with every name that was ever used |
| Keep each node's keys on a few peers | It needs a protocol to hand them on, and fails with those peers' disks |
| Refuse unknown keys for some time | Each replaced disk of a busy fleet takes no keyed writes meanwhile, and the old key runs afterwards |
| A Bloom filter for each name | In 8 MB it would refuse most fresh keys at 900 nodes |

**Test.** `retries::a_node_that_comes_back_as_a_new_member_runs_none_of_its_keys_again`, and the random histories in `retries::random`.
