# DNS fails while a zone within its limit is replaced

**Found by** an independent test, run by a model. [The limit on the zone](dns_zone_takes_all_memory.md) caused it, and no release had it.

**How it showed.** A zone took 27% of the memory budget, where 40% is allowed. A new TTL in the view changed every record, and all names got `SERVFAIL` for 1.5 s.

**Cause.** The old records and the new were counted together against the 40%.

**Fix.** Each may take 40%, and both together 60%. A zone of over 30% that changes whole still has the gap, which the manual states.

**What failed.** With no limit on their sum, the node passed the 65% at which it refuses small requests, and the test of an outgrown zone got 429.

**Test.** `a_zone_within_its_limit_answers_while_all_of_it_is_replaced`.
