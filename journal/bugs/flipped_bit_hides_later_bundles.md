# One flipped bit hid an acceptor's later bundles

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** A bit flipped in a record of the file `bundles` that had long been applied. The node dropped every later record without a word. Once the leader's disk was lost too, an acknowledged claim was won again.

**Cause.** Reading stopped at the first bad checksum, as if the file ended there.

**Fix.** It searches on for the next sound record, and logs the damage. If a record that matters is lost, the mark shows it, and the run does not count towards a majority. After a boot, a damaged last record still looks like one that a power cut has torn, and counts as that one disk's rollback.

**Tests.** `damage_anywhere_in_one_record_costs_no_other` flips each bit in turn.
