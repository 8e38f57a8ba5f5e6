# One flipped value holds back every write from a damaged file

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** A `CHECK` refused one flipped value. A forced replay then skipped all 21 salvaged transactions, 20 of them earlier and on another table. They stay listed.

**Cause.** A file keeps only the changes that nothing has overwritten, so its transactions are whole only together, and are replayed as one.

**Still open.** No fix was tried. The refused transaction may have overwritten a part of any earlier one, which a replay without it would tear.

**Test.** `known_issue_that_one_refused_value_holds_back_every_write_from_a_damaged_file`.
