# After a migration, a keyed retry was told to use a new key

Found by an independent test of the SQL interface, run by a model.

**How it showed.** A write with an `Idempotency-Key` committed, a migration followed, and the same bytes then got `409` with "use a new key".
A client that did so wrote twice.

**Cause.** The key's fingerprint was taken after the statements were converted, and another schema converts them in another way.

**Fix.** It is taken from the client's text, which [a write now keeps](queued_write_is_not_converted.md). A fingerprint of the converted text is
accepted too, since earlier releases saved those.

**What remains.** A key that an earlier release saved matches only while its statements convert to the same text as they did then.

**Tests.** `a_keyed_write_is_known_again_after_a_migration` in the node's suite, and
`a_key_that_an_earlier_release_saved_with_converted_statements_still_matches` in the disk's.
