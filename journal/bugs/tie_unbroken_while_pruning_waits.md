# A tie over a new row was not broken while pruning waited

**Found by** an independent test, run by a model.

**How it showed.** A disk of a pair was replaced. A row that was inserted afterwards was damaged on the new disk. That node stayed healthy and served it, though its log had the insert.

**Cause.** An insert says only that it knew of no delete since the prune point. Pruning waited for the old member, so that point lay before the new log's start. The log alone could not show that the insert had not lost to a delete.

**Fix.** Such an insert counts if the row's stored versions name the same winner as the log does.

**Considered.** Trusting the insert whenever both sides have a row. An older insert that knew of a delete beats it, so the sound node could have taken a wrong row.

**Replaced.** [The audit now only detects](../audit.md), and reads no log.
