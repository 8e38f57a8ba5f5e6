# A member refused every snapshot, and blocked joins

**Found by** the simulator, as seed 2031002544, and traced on real processes by an independent test of membership and voting, run by a model.

**How it showed.** A member whose disk had been rolled back stayed healthy on deleted rows, and no node could join its region.

**Cause.** It lacked a write of its own earlier run, and held a retired member's last write. So it refused any image, lest it pass for its other copy with
something late. Peers would take that write only once it vouched for it, and it could learn of the retirement only from an image.

**Fix.** The rule no longer applies when the donor has taken this disk's newest run as the member's. The disk then has nobody to pass for, and seals wait for
its reports. We had expected to cast such a member out, which would have stranded the write.

**Tests.** `holders::a_rolled_back_disk_that_is_the_member_again_takes_a_snapshot_though_it_holds_a_late_write`, in the simulator's suite. It fails without the fix.
