# A repeat overwrote the later writes of a member that was down

**Found by** an independent test, run by a model. It came with 7f082226, and was never released.

**How it showed.** An undo rightly spared two rows that a member had written since the mistake. The log moved on, a cut-off member returned with older edits of those rows, and the first member was stopped. A repeat then revived one row and overwrote the other.

**Cause.** A repeat judges such rows anew. If it could not look some writes up, it went on by values, on the wrong guess that the undo had dealt with those writes. But the undo's verdicts are not kept. Its note also blamed a former member, since it had forgotten who was absent.

**Fix.** That step now writes nothing unless it has every write that it needs. The reply says so, and names the absent member. The undo stays unfinished, so a later repeat takes the step. The other steps already refused.

**Cost.** Edits in cells that the undo did not write come back only once that history can be read.

**Test.** `a_repeat_spares_the_later_writes_of_a_member_that_is_down`.
