# Nodes that booted from images together confirmed a strict write, and the fleet stranded it

**Found by** an independent check of recorded histories, run by a model.

**How it showed.** A region of three booted from disk images while it was cut off, or before the rest of the fleet. It confirmed a strict write.
Once it met the fleet, all three were cast out, and the write was on no node.

**Cause.** The protocol and the simulator both assumed that at most one disk is rolled back unseen. Images take each other's runs, so each looked to the others like a sound member.

**Fix.** After a boot a node is *unproven*, and answers no `Hold` for a strict write. It becomes proven once a proven member holds its start, since that member's reports bring the run to everyone.
It asks with a `Hold` for that start, so no message is new and earlier releases answer too. After a power cut none is proven, so a voter also goes by all the other voters' holding its start.
The state is saved with the vote, since a second start of the process would otherwise have a mark and pass.

**Why not a majority.** Three restored voters of five look just like three that lost power, and the other two would refuse them.

**Cost, which is open.** After a power cut from which one voter does not return, strict writes stay unconfirmed until it does, an empty directory takes its place, or an operator uses force or `--trust-disk`.
[Decrees wait then too](power_cut_stops_decrees.md). So do strict writes in a region whose machines have all booted while it is cut off. Status says so. The `vote` file has one more byte, and a boot saves it once more.

**What it does not cover.** One proven holder vouches for the others. If its disk is lost before it has reached the fleet, and both other holders are images, [the write is stranded](images_proven_by_lost_origin_strand_strict_write.md).

**Tests.** `nodes_that_boot_from_images_together_confirm_no_strict_write_among_themselves` on real processes, and `doubles::branches` in the simulator, whose random runs now check that no confirmed write is stranded in this way.
`known_issue_a_fleet_that_returns_from_a_power_cut_without_one_voter_confirms_nothing` is expected to fail.
