# A second joiner gets deleted values from the first one's image

**Found by** an independent test of [the fix for early joiners](early_joiner_keeps_deleted_values.md), run by a model.

**How it showed.** A node joined, rows were deleted and pruned, and another node joined. Its `data.db` had the deleted values in free space. No query shows them. 0.4.0 is clean in this case.

**Cause.** The first joiner now takes a snapshot, and its image is used again for a minute.

**Open.** We have tried no fix, and it has no test of its own. The earlier fix stays, since without it every early joiner got deleted values.
