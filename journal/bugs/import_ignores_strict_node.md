# import was not strict on a strict node

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A cut-off node that ran with `--strict` confirmed an import of which no peer had a row.

**Cause.** Every batch said `strict=false`.

**Fix.** Batches follow the node's default, so on a strict node each waits for two peers. One strict write at the end would be quicker, but would not cover batches from before a restart.

**Tests.** `moving_data::import_is_strict_on_a_strict_node`, in the node suite.
