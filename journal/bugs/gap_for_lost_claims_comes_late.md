# The feed gave new claims before the gap for lost ones

**Found by** an independent test, run by a model.

**How it showed.** A consumer had read claims that force then lost. It went on at a survivor, and got a second winner of the same name 8 s before its `gap`.

**Cause.** A cursor counted as beyond the fleet only once a seal had closed the origin. A silent member can put a seal off without limit.

**Fix.** The decree that begins a term fixes the end of the last. A cursor beyond that end now meets its gap at once, and so before any claim of the new term.

**What still waits for a seal.** A cursor that names a term of which the survivors have never heard gets 503 until then, and no line.

**Test.** `a_cursor_that_covers_lost_claims_meets_its_gap_before_any_new_claim`.
