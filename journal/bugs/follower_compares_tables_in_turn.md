# A follower compared its tables one round trip at a time

**Found by** an independent test, run by a model.

**How it showed.** With 400 small tables and a round trip of 200 ms, a comparison took over 80 s.

**Cause.** It waited for each table's top hashes before it asked for the next.

**Fix.** It asks for those of 16 tables together. Tables that differ still take their further round trips in turn.

**Test.** `it_asks_about_many_tables_in_one_round_trip`.
