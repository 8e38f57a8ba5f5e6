# DDL that applies on every node

## Problem
A schema change is agreed before any node runs it, and a peer's row can never be turned down. SQLite makes
both depend on rows. `ADD COLUMN … NOT NULL` succeeds on an empty table and fails on a full one. An index on
`json_extract(meta, …)` cannot be built where one document is malformed, and once built it rejects a late
write of one. Either way one node would stop for good.

## Who judges DDL
| Option | Outcome |
|---|---|
| A full SQL parser, and rules on its tree | Rejected on reasoning: a second grammar to keep equal to SQLite's, and it still would not know what names resolve to |
| Try the DDL on the proposer's own data | Rejected: it says nothing of other nodes' rows |
| Rehearse on an empty copy in memory, with an authorizer that reports the columns and functions used | Chosen. A small lexer finds clauses, and SQLite does the rest |

An added column is also tried on a one-row table, and the old row is compared with a new insert that omits it.
We expected `TEXT DEFAULT 1.50` to differ between the two, and it does not. Of 96 pairs of type and default,
one does: `TEXT DEFAULT 9223372036854775808`. The comparison stays, since it needs no list.

## JSON lookups
| Option | Outcome |
|---|---|
| Refuse them | Safe, but it is the commonest use of generated columns |
| Replace the JSON functions with forgiving ones on our connections | Rejected on reasoning: stock SQLite would fail on the same file, and queries would hide errors |
| Wrap the document in `CASE WHEN json_valid(…)` | Chosen for generated columns. For an index it is useless, as no query would spell the expression that way |
| Make the index partial, `WHERE json_valid(…)` | Chosen for indexes. A query needs that term anyway to survive a malformed row |

No guard is needed where the origin has evaluated the expression on the same values: one source column, and
created with its table.

## What the random test found
It builds expressions from a grammar and applies those accepted to a table of awkward values. It found two
holes in the first allow-list: `json_valid` itself raises when its flags are out of range, and in
`x || -b -> 'a'` the sign hid that the arrow's left side is the whole concatenation.

## A wrong guess about keys
We first took a key's columns as one value that never changes, and allowed a `CHECK` across them. But equal
keys can differ in their bytes: an update may turn `a` into `A` under `NOCASE`, and that merges column by column.
Only integer and case-sensitive text key columns now count as fixed.
