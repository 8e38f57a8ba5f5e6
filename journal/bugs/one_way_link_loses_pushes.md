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

**Test.** `every_write_crosses_links_that_work_one_way` in `crates/sim/tests/sim/relays.rs`.
