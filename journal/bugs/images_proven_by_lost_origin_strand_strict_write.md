# Two images confirmed a strict write on its origin's word, and the fleet stranded it once that origin was lost

It was found by an independent test on real processes, run by a model.

**How it shows.** A region of three is cut off. Two of its machines boot from old images. The third has missed what those lack, so it takes their runs. It makes a strict write, which they confirm.
It is then destroyed, and retired without force. When the link returns the two are cast out, and the write is stranded on both. No retirement is needed if the third is lost before its next report.

**Cause.** One proven member's holding a start [proves that node](restored_region_strands_strict_write.md), since that member's reports bring the run to everyone. They do not if it is lost first.

**Fix.** Under [the rule for starting](../starting.md), a proof takes two proven members or every voter, so the write stays unconfirmed.

**Cost.** A cut-off region in which only one machine kept running confirms no strict write.
