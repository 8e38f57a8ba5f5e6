# A keyed retry across the upgrade got 409

**Found by** an independent attempt to break the fix for typed comparisons, run by a model.

**How it showed.** A write such as `SET seen = max(seen, ?)` with an ISO 8601 time committed under the previous release. Its repeat after the upgrade got 409 for "different statements",
with the advice to use a new key, which would have run it twice.

**Cause.** That release saved a key with a hash of the statement as it had converted it. Some statements are now converted to other text.

**Fix.** The old conversion is kept as part of the format of those keys, and nothing runs its output. A node uses it only when a key's hash differs from that of the statements as given.

**Not chosen.** Giving the first reply to any statement under an old key would drop a different write in silence.

**Cost.** About 550 lines that must not change. A keyed write is now hashed once and not twice, but a key that is used for different statements costs the writer one conversion.

**Limit.** The old hash also depends on the schema, so a repeat after a typed column was added, dropped or renamed can get 409, as it did in that release.

**Test.** `schema_changes::a_key_that_an_earlier_release_saved_with_converted_statements_still_matches`. Eight kinds of statement were also repeated across an upgrade of the real programs: two got 409 before the fix, and none after.
