# A subscription went back during a repair

**Found by** an independent test of clients and connectors, run by a model.

It has [the same account](wal_repair_sends_outside_readers_back.md) as the repair that showed other programs an older state.
