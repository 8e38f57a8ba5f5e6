# A replay from a damaged file skipped checks

**Found by** an independent test, run by a model. No release has it.

**How it showed.** A forced replay spread a flipped value that a `CHECK` forbids.

**Cause.** A write to its own table counted as checked already, even if it was read from a damaged file.

**Fix.** Such a write is checked again.

**Test.** `a_forced_replay_from_a_damaged_file_heeds_checks`.
