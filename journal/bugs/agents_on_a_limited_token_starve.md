# Agents on a limited token never registered again

**Found by** an independent test, run by a model, on real processes.

**How it showed.** Forty agents shared five rows a second. After their checks had failed together, most stayed unregistered.

**Cause.** After each refused insert an agent took a new lease, and those grants used up the token's allowance.

**Fix.** An insert that wrote nothing is tried again under the same lease, with growing and partly random pauses. All forty are back in 13 s.

**Test.** `commands::agents::a_registration_that_is_refused_for_now_keeps_its_lease`.
