# A template with a large parameter never rendered

**Found by** an independent test, run by a model.

**How it showed.** A template whose queries and parameters took 128 to 256 KiB was refused as too large, unless it had `--once`.

**Cause.** Each query's [companion](../exact-files.md#a-change-of-order-alone) has the same parameters, and went into the same stream.

**Fix.** Companions that do not fit go into further streams. A companion is about 40 bytes longer than its query, so one query within that of the limit is still refused.

**Test.** `a_query_whose_parameter_nearly_fills_a_stream_is_followed`.
