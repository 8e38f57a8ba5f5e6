# The change feed skipped each term's first bundle

**Found by** two independent tests of linearizable tables, run by models.

**How it showed.** After a change of leader, acknowledged claims were in every table and in no feed, with no `gap`.

**Cause.** The cursor began each new origin after its first transaction, since a run's start has no rows. A term is an origin too, and its first bundle has the claims that waited for a leader.

**Fix.** The fleet state says of which kind an origin is. It remembers 64 terms, so an older origin's kind may be unknown. The feed then reads that from its beginning, which can cost a needless `gap` but skips nothing.

The same rule hid a lost first bundle from the check for stranded writes. A cursor now lists such terms at its end, where 0.6.0 does not look. The other tests of `version == 1` also look at the transaction's kind, or only let a replaced disk hear that a committed bundle is held.

**Tests.** `crates/history/tests/feed.rs`, and `the_feed_adds_up_to_the_tables_through_changes_of_leader` in `crates/meshrow/tests/node/history/bundles.rs`.
