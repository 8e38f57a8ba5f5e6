# Grants in one place

**In short.** An access token reached either every table or none. It can now be limited to some tables, and to a rate of writes. To judge a statement, the node has SQLite compile it against a schema in which the forbidden tables cannot be used.

## The problem

A role was all or nothing. The token that Prometheus needed could read the private keys, and an agent's token could delete every route.
Client SQL runs on five kinds of connection: readers, snapshots of open transactions, the writer, private views and the lanes of live queries. Each caches compiled statements for all tokens.

## Which tables does a statement reach?

| Option | Verdict |
|---|---|
| SQLite's authorizer, with its findings kept beside each cached statement | It is not asked about a table that is read only through `USING` or `NATURAL`, and lanes have no sandbox. Not built |
| Our lexer's list of names | It would refuse a column or a string that is spelt like a hidden table, and a difference from SQLite's lexer would be a leak. Not built |
| The root pages in the compiled program | Exact, but it relies on opcodes, and needs code in each kind of connection. Not built |
| Compile on an empty schema in which each hidden table is a broken view | Chosen |

The check is a pure function of the token, the schema and the text. It sits where a statement is already fitted to the schema that its connection sees, so a view that changes
between the check and the run is no gap, and the caches need not know of tokens.

Most statements never compile twice. If the text has no run of letters that begins a hidden table's name or a view's, it cannot reach one, however it is quoted. Other verdicts are remembered.

A hidden table is a broken view, and not just absent, because a table named `json_each` would otherwise compile as the built-in one and run as the hidden one.

Three routes run no SQL, and needed their own care. A repeated idempotency key returns the first reply's rows, so a write is checked before it is queued. Subscriptions are shared by
their text, so a limited token's are kept apart. PostgreSQL's catalog is built from a schema without the hidden tables.

## What we left out

- **Granting a view without its tables.** SQLite pushes a caller's conditions inside a view, where an error can show the rows that the view filters out.
- **Writing without reading.** A constraint's error or a count of rows tells as much as a query.

## The rate

A transaction's size shows only once it has run. A bucket that refuses whatever does not fit would run and roll back every try of a runaway client, on the writer. So the last transaction
may overdraw, and the next is refused before it is queued. A request is charged once, though it may run on the writer and again on a private view.

## Reloading

A line that changes counts as removed and added, so no open session or subscription has to be judged again. An unchanged line keeps its object, and with it its connections and its rate.
An HTTP connection closes only when all its tokens are gone, since a proxy may carry several on one.
