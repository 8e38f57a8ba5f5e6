# A rolled-back disk that booted cut off showed a deleted row, and its new writes were stranded

**Found by** an independent check of recorded histories, run by a model. The manual had listed it as a limit.

**How it showed.** A node's disk went back to an image from before a strict delete, and the node started with no peer in reach. After 4 s it
answered with the deleted row and took a write, which was in no table after the heal.

**Cause.** A disk that looked intact served alone. Nothing on a disk tells an image from the disk itself.

**Fix.** The writer keeps a mark in `/dev/shm`: its last transaction, how much it holds, and a digest of the members. It moves the mark after each sync
and before any reader or client sees the batch, so even an image of the same run is behind it. A run that has not started writes none, or a second start
would clear the doubt. Only a disk that holds all that the mark says serves alone. Any other first catches up with half of its region's other members or
of the other voters. One that is behind its mark also waits for a majority of the voters and for the decrees that it had.

We considered making a disk that is behind its mark a new member, as a copy is. That is less code, but a fleet whose volumes are all restored would then have no member left.
The kernel's boot id is no substitute for the mark, since a volume can be rolled back under a running machine.

**A mistake on the way.** The first node of an upgrade from 0.1.0 has no mark and can talk to no peer, so it waited for ever, and the upgrade tests failed.
A node whose fleet is still in format 1 now starts as before once a peer answers in the older wire version. Trusting every such directory would have trusted each image from before the upgrade.

**Cost.**
- A machine that boots while cut off from half of its region and half of the voters answers nothing. A fleet of two does not serve after a boot while its other node is down. `--trust-disk` waives the wait.
- A sole voter, and so a fleet of one, answers 4 s later after a boot.
- A new container counts as a boot, unless it shares `/dev/shm`.
- Each batch makes one more `pwrite`, to memory.

**Half is not all.** With no mark, a disk answered as soon as half had, though they might be as old as it was. It now gives the rest of its region and the voters 3 s. And if any peer holds
a transaction of its own that it lacks, it knows that it was rolled back, and waits for its whole region or a majority of the voters. A boot beside a silent peer so takes 3 s.

**A voucher that was as old.** Under [the rule of 0.4.0](../starting.md), one proven member let a booted node serve, though that member might have been cut off since before the image.
The node now first catches up with most voters, or with a peer whose own staleness shows that it has done so since the boot. [The journal](../starting.md#most-voters-since-the-boot) has the options and the cost.

**Voters that were as old.** An image still showed old rows if it booted together with stale voters, and made up a majority with them. That now takes [one voter more](../one-more-voter.md). [Two limits](../limits-of-the-design.md#images-that-look-like-a-power-cut) remain.

**Tests.** `joining::a_disk_that_is_rolled_back_unseen_and_boots_cut_off_waits_or_if_trusted_lists_its_writes` and `booting::an_image_that_boots_beside_peers_that_are_as_old_shows_no_deleted_row` on real processes,
and `doubles::images` and `doubles::stale_peers` in the simulator. Random runs draw boots, and check that a booted node has every write that most voters held.
[Images of two voters](images_of_two_voters_show_old_rows.md) were fixed later.
