# A replay beside a schema change ran out of order

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** A row that the stranded transactions had inserted and deleted came back.

**Cause.** A replay hands the writer up to 256 transactions at once. A schema change held some back, and later ones passed them.

**Fix.** Each knows its place, and is refused if it comes out of turn. The rest of its group then goes again, one at a time.

**Cost.** Those take a commit each. So does the rest of a group in which one had been replayed already.

**Test.** `a_replay_keeps_its_order_beside_schema_changes`. The fault is a race, so the test may miss it.
