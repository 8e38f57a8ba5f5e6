# A heavy schema change with a key stopped the writer

**Found by** a model that read the code.

**How it showed.** A fleet had had 1,000 schema changes with keys. The next one had a key too, and dropped a large table. The writer panicked.

**Cause.** Each further key pushes the oldest out of the fleet state, and every node keeps that as a note. A heavy change is made on a shadow, but its note went to the live file, which had no open batch. A client's slow write had its own copy of the right rule.

**Fix.** One function saves every note, in the shadow if the batch has one. Keeping such changes off the shadow was the other choice, but each would then have held up all of its node's writes.

**Test.** `retries::ways::a_heavy_schema_change_keeps_the_key_that_it_pushes_out`.
