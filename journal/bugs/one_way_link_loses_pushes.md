# One large write stopped all later ones on a link that worked one way

**Found by** an independent test, run by a model, of the fix for [a late catch-up on a thin link](slow_link_catches_up_late.md). No release had it.

**How it showed.** Three nodes were in three regions, and one could send but not hear. Its small writes arrived. Then it wrote 300 KB, and neither
that nor any later write arrived while the fault lasted. A node that could hear but not send stopped getting others' writes in the same way.

**Cause.** A link that did not answer was given 64 KiB, and the rest was left to repair. But a pull needs both directions, so the gap stayed,
and each later write waited behind it.

**Fix.** What a silent link does not take is kept until it answers or its connection breaks. A cut breaks a connection within 4 s. If neither has
happened after 6 s, the link works one way, and gets what was kept and all that follows.

**Failed attempt.** The first fix lifted the limit when no other region answered at all. That did nothing for a reader that cannot send.

**Cost.** Writes over 64 KiB can be 6 s late when such a fault begins. A peer that is paused for over 6 s looks the same, so it is pushed everything until its connection breaks.

**Test.** `every_write_crosses_links_that_work_one_way` in `testing/sim/tests/sim/relays.rs`.

**A bug in the fix.** Another independent test, run by a model, wrote 3 MB in the first seconds of such a fault, and then a small row, which never arrived.
All that was kept went at once, the peer's queue dropped some of it, and the gap stayed. Now it goes at 30 Mbit/s on each link, and more slowly if over eight links
share the uplink. That costs a further second for each 3.75 MB. The pace is blind, since nothing answers: a link too slow for it and the new writes can still overflow, and then
what it dropped is [sent again](lost_push_on_one_way_link_stalls_origin.md). The test is `what_was_withheld_from_a_one_way_link_does_not_go_in_one_burst`, in the same file.
