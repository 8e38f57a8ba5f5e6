# Reads can take seconds while a large index is finished

**Found by** [the benchmark at 40M rows](../short-of-cores.md#the-bad-hour-at-40m-rows).

**How it shows.** After an index on 12M rows, a node with 20,000 reads a second was overloaded for about 25 s.

**Likely cause.** The whole index goes through the WAL. Until a checkpoint has copied it, each lookup of a page searches one table for every 4,096 frames. With 30,000 frames that was 12% of the reads' CPU, and an index of 1 GB left 600,000. Reads then want more cores than there are. We have no profile of that moment itself.

**Open.** The build [no longer runs at a low priority](catching_up_gave_way_to_reads.md), which kept checkpoints waiting. The search remains. SQLite counts frames as copied only up to the end of a commit, so the index would have to bypass the WAL. That has not been tried.

**Test.** `known_issue_that_a_new_index_makes_the_wal_as_long_as_itself` shows the long WAL, but not the slow reads.
