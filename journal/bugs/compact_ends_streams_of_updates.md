# `compact` ended streams of updates

**Found by** an independent test, run by a model.

**How it showed.** A stream of `/v1/updates` ended with "too many rows changed at once", though none had.

**Cause.** Compaction told live queries that any row may have changed, as a snapshot does.

**Fix.** It reports only a change of layout, as an index build does. Tables have no rowids, so no result depends on where a row lies. Subscriptions therefore no longer run again after it either.

**Test.** `compacting::streams_of_updates_and_subscriptions_go_on_through_compactions_and_miss_nothing`.
