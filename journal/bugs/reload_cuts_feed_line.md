# A reload of tokens ended a feed in the middle of a line

**Found by** an independent test of the clients, run by a model.

**How it showed.** A reload widened a token's grants. Its busy feed ended with half a row, joined to the error's line. `meshrow changes` could not parse that, and exited instead of reconnecting.

**Cause.** Our [fix for the feed's memory](change_feed_ignores_memory_budget.md) sends a row in several chunks. The code that ends a removed token's streams still took each chunk for whole lines. It also ended a stream without lines as if it were complete.

**Fix.** The error's line is sent only between two lines. Anywhere else the connection breaks off, which clients already retry. It costs nothing.

**Test.** `reloading::a_stream_whose_token_is_removed_within_a_line_breaks_off…`. Its first form failed with the fix too, as it looked at an earlier line. The present one fails only without it.
