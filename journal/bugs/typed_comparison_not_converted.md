# An alias, a view or a subquery turned conversion off

**Found by** an independent test of the SQL interface, run by a model.

**How it showed.** `DELETE FROM sessions WHERE expires < '2027-01-05T09:00:00Z' AND user_id IN (SELECT id FROM users)` deleted a session
that had 11 hours left, because a space sorts before `T`. `CASE`, `nullif`, `WITH`, `UNION` and `USING` gave wrong rows too.

**Cause.** The converter matched shapes of tokens and knew no scopes. Whenever it was unsure of a name or a shape, it left the value as it was.

**Fix.** `crates/schema/src/normalise` parses the whole statement, resolves names as SQLite does, and follows each value to every place that compares,
sorts or stores it. A value is converted where it is used, so its other uses see it as it was given. The statement is refused if one value
would have to be both text and typed, or if SQLite accepts a statement that the reader cannot follow.

We first meant to keep the shapes, and refuse any statement that still held an unplaced value in another spelling. That refuses an MD5 sum
for a text column beside a UUID column, and misses every computed value. A library's parser would not do either: the rewrite needs each
expression's exact place in the text, and all of SQLite's grammar.

An equality between a typed column and an untyped one still compares what they hold. Converting the untyped side would turn every join on it
into a scan. Views, checks and indexes that a fleet already has stay as they were written.

**Cost.** A statement that names a table with typed columns is parsed once more. A range comparison with an untyped column, or of a date column
with a timestamp column, cannot use the index of the side that is converted.

**Tests.** In the schema suite, `spellings` compares random statements and views with plain SQLite on stored values, and checks that whatever SQLite
compiles can be read. One long run had 200,000 statements, of which 2.7% were refused, 15,000 views and a million mutations. The mutations found two
gaps in the grammar, both refusals, which are closed. `converted` has the single cases.
