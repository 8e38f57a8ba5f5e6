# A test of outside readers did not always meet a snapshot

**Found by** CI, once. `one_stock_connection_stays_current_through_restarts_a_schema_change_and_a_snapshot` gave up waiting for a snapshot to be counted. Ten runs of it alone then passed.

**What the log shows.** The node fetched an image and refused it, because "the donor may lack deletes whose markers are gone here". That is safe. It then got every row with no snapshot, and the reader saw nothing wrong.

**Not traced.** A node holds seals back while its snapshot travels, to prevent just this. Either it took a seal a moment before the snapshot began, while its donor still lacked that, or the guard leaks.
The wasted transfer costs time only, and is among the [suspected faults](suspected.md).

**The test** now stages its partition again, up to three times in all, if the node logged that very refusal. Every round has all the checks, and it still fails without a snapshot.
A first version went on after any failure to install, which a second reader, a model, rejected.
