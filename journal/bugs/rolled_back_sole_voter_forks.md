# An image from when its member was the only voter passed decrees beside the majority

**Found by** an independent test of membership, run by a model.

**How it showed.** A fleet of two grew to five while its second node was off. The first node's disk went back to before that, and both old nodes started cut off from the rest. They passed a schema change.

**Cause.** A sole voter recovered its votes from any one other member, and that member was as old as the image.

**A first fix.** A disk that is behind [its mark](known_rolled_back_disk.md) waits for the decrees that it had. With no mark, a sole voter listens for 4 s for members that it does not know,
and recovers its votes from every other member. That still forked the fleet after a real boot, so it now also looks for two signs that it ran on after its disk ends:

- A peer holds transactions of its member that the disk lacks. A sole voter decides only in runs that its peer has heard from, so this catches every image of a stopped node.
- Its disk ends in the middle of a run, and a peer was stopped or killed and not seen to return. No one power cut did that, and the peer cannot say what the voter did meanwhile.

After either it votes again only as one of several voters, or on an operator's word. The doubt is saved with the vote. Kept in memory, it would be gone after one restart, since the disk has by then caught up with its peer.

That left the fork if there was no sign: the image is of a running voter, nothing that the voter wrote after it reached the peer, and the peer then lost power or was cut off. The two disks, their memories
and all that reaches them are then those of a pair after a power cut of both machines, or of the voter's. The image of a fleet of one has no peer to show anything. The fork is [reported and can be mended](fork_remedy_does_nothing.md).

| Tried | Why it lost |
|---|---|
| A sole voter decides after a boot only if it had stopped cleanly, and proves by its peer's promise that it has not run since | We wrote it, and it leaves only the fleet of one open. But every power cut of a pair, and every killed container, then stops joins, schema changes and pruning until an operator comes. A fleet is promised to return from those by itself |
| A sole voter admits nobody while its other member is down | It could then not retire that member either, so replacing the dead node of a pair would take force |
| The pair writes a heartbeat, so that any image lacks something | It narrows the case to one beat, for writes on every idle pair, and does not close it |

It also made a pair wait for `--trust-disk` if its voter lost power while the other node restarted.

**The fix.** From format 4 on, both nodes of a pair vote. Every decree is then on both disks, so the image of one learns from the other that the fleet went on.
We had given a pair one voter because two survive no more losses than one. That overlooked what the second disk remembers.

Two plain voters would need force to remove either node. So the first may unseat the second alone, once an operator retires it or an empty directory answers in its place. Every quorum still includes the first.

| Tried | Why it lost |
|---|---|
| Either may replace the other's empty directory alone. Our first draft did | The first retires the second and admits a third. Its disk is then replaced, and the second's returns. The second and the third each admit the newcomer |
| Either may retire the other alone | Two retirements across a partition fork the fleet without force |
| A node that stops hands its seat over | Not built. The other is then the only voter, and both faults are back |
| Seat the second node as any other | The third then waited up to 0.5 s for its seat, and the simulator lost the founder's disk in that time. The first of two now hurries as a sole voter does |

**Cost.** While either node is down, schema changes and joins wait, and the other counts as stale. Before, that held for only one of the two.

**Limits.** A fleet of one has no second disk. Nor has a pair whose second was retired: if that disk returns beside an image of the first, cut off from the rest, they fork.
So do a clone of the first and the second, if an operator retires the second on the cut-off original. In each, half of the voters or more are old or cloned.

**Tests.** The simulator's `pairs`, which catch the planted bugs `one-voter-in-a-pair` and `either-of-a-pair-retires-alone`. On real processes, `images::a_pair_decides_after_any_shutdown_or_power_cut_and_only_with_both_nodes`.
