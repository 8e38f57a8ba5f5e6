# Two images confirmed a strict write on its origin's word, and the fleet stranded it once that origin was lost

It was found by an independent test on real processes, run by a model. **It is open.**

**How it shows.** A region of three is cut off. Two of its machines boot from old images. The third has missed what those lack, so it takes their runs. It makes a strict write, which they confirm.
It is then destroyed, and retired without force. When the link returns the two are cast out, and the write is stranded on both. No retirement is needed if the third is lost before its next report.

**Cause.** One proven member's holding a start [proves that node](restored_region_strands_strict_write.md), since that member's reports bring the run to everyone. They do not if it is lost first.

**What a fix needs.** Proof from two members would stop strict writes in a cut-off region where only one machine kept running, which works today. Taking the images' runs could revive a deleted row. Neither has been tried.

**Test.** `known_issue_images_that_only_a_lost_origin_has_proven_strand_its_strict_write` is expected to fail.
