# A large DNS zone takes all memory, and locks clients out

**Found by** an independent test, run by a model.

**How it shows.** With 200,000 TXT records of 1 KB and a budget of 256 MB, every request got 429 for good, even the `DELETE` that would have shrunk the zone.

**Cause.** The zone was filled without any check, and never given up.

**Fix.** The zone counts its own bytes, and may take 40% of the budget. Past that the port gives `SERVFAIL`, status says why, and the node tries again now and then. Asking the shared budget for room would have let any client's large query take DNS down.

**Tests.** `dns::a_zone_that_outgrows_the_memory_budget_is_given_up_until_it_has_shrunk`.
