# A directory of 0.1.0 opened with a false warning of loss

**Found by** an independent test, run by a model.

**How it showed.** After a clean stop and an upgrade, the node warned for good that acknowledged writes may be lost. None was.

**Cause.** An earlier fix took zeros after the last batch, with no parity, for an erased batch. Version 0.1.0 wrote such zeros, and no parity.

**Fix.** The rule needs a parity in the segment, or the file `log/synced`. Every later release makes that file, and cuts the zeros when it opens the log.

**Cost.** A batch that is erased with its parity gives no warning if `log/synced` was deleted too.

**Test.** `zeros_without_a_parity_hide_nothing_in_a_log_of_the_first_release`.
