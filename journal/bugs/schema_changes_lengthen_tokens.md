# Schema changes made tokens longer while a member was down

Found by an independent test of [an earlier fix](write_during_vote_shows_after_migration.md), run by a model. Fixed.

**How it showed.** One of four nodes was down. Another took 400 writes, each followed by a schema change. A token then had 3,878 characters, where the second release's had 73.

**Cause.** A schema change follows its node's earlier writes by carrying an empty set of rows. Each set had a new origin, and a token names every origin until a seal passes it.
No seal passes while a member is down. Each origin also took one of the 16,384 places in which the fleet remembers where runs ended.

**Fix.** All empty sets share one origin. Each is stamped later than the last, since its node has applied that one's schema. No format changes, and it works in a fleet that is mixed with the second release.

**What remains.** A transaction of DDL and rows still adds about 9 characters until the next seal, as a restart adds some.

**Test.** `schema_changes_do_not_lengthen_tokens` in the node's suite.
