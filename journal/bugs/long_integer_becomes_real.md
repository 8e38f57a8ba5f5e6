# An integer beyond 64 bits was stored as another value

**Found by** an independent test that followed other tests' leads, run by a model.

**How it showed.** The parameter 12345678901234567000 was stored as a real.

**Cause.** An integer that is the shortest printing of a real was taken for that real, because JavaScript prints reals below 10^21 as bare digits.

**Fix.** Every integer beyond 64 bits is refused. A JavaScript client must send a real from 2^63 to 10^21 as a string. The old test expected 10^20 to pass, and now expects a refusal.

**Tests.** `value::tests::an_integer_that_would_lose_digits_is_refused`, in the API crate.
