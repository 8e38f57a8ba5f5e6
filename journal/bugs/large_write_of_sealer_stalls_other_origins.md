# A large write by one voter holds up other nodes' small writes

**Found by** an independent test that checked recorded histories, run by a model.

**How it showed.** With no fault, the voter that proposes seals committed 24 MB over links of 20 Mbit/s. Its neighbour's one-row inserts
stopped reaching the far region for 28 s, and an `other_region` insert got 504. The same happens when any node restarts just after a large
write.

**Cause, by reading.** A write after pruning depends on the transaction that published the seal, and that lies behind its publisher's large
write. Reports depend on the end of each ended origin in the same way.

**Open.** No fix has been tried. `known-issues/large_write_of_sealer_stalls_other_origins.py` shows it, and is expected to fail.
