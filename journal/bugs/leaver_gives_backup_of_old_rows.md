# A leaver gave a backup of old rows

**Found by** an independent test, run by a model.

**How it showed.** A leaver that was cut off and retired refused reads. But `meshrow backup` succeeded there, with a row that was deleted before `wait` had succeeded.

**Cause.** A backup asked only whether the node may write, and that check leaves a notice to the writer.

**Fix.** A backup also asks whether the node may answer reads.

**Cost.** None.

**Test.** `a_node_answers_no_read_while_the_fleet_may_take_it_for_gone` in `crates/meshrow/tests/node/leaving.rs`.
