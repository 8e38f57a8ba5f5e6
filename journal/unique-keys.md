# Unique keys

**The problem.** Much code was written while the primary key was a table's only unique index. Linearizable tables added `UNIQUE`, and independent tests, run by models, then found nine faults in that code. Three let two claims of one thing win, or overwrote a claim.

`Catalog::unique_keys` now gives the key and the unique indexes alike. Upserts, errors and the planner go by it, and the tests of upserts run with either.

## One plan on the node and on the leader

A node's file has a unique index as a plain one, and the leader's copy enforces it. A block's reads run on both, and must give the same rows in the same order. Of 1,200 random reads beside unique indexes, 35 did not, so their blocks got `40001` at every try.

| Option | Outcome |
|---|---|
| Hash the rows without their order | Not built. `LIMIT` and `string_agg` would still differ, and a real change of order would pass |
| Read with the indexes enforced | Not built. A block that goes on to write only plain tables runs again on its own node, without them. A read cannot know which kind of block it is in |
| Let the leader's planner ignore that an index is unique | Not enough. For `app = ? AND ip = ?` it could choose the index on `app`, and scan |
| **Have the planner expect one row of either kind, and rely on neither** | **Chosen.** None of the 1,200 differs. Reads on every node now prefer the unique index too |

That is the edit `plan-beside-unique` to SQLite. It costs the leader the shortcuts that rest on uniqueness, such as skipping a `DISTINCT`.

## Types with several spellings

| Option | Outcome |
|---|---|
| Give addresses and times of day one stored form | A feature, and no help to rows that exist |
| Refuse the port's writes to such tables, as for such a key | It would stop programs that use only the port, which never had a wrong answer. HTTP could still make duplicates |
| **Refuse new definitions, and name old ones in status** | **Chosen** |

An import sends its tables as ordinary DDL, and must still bring an old table back. So the planner spares a table that comes in its stored form, as dumps and `schema show` have it.

SQLite's dialect still takes `UNIQUE` on JSON, which it compares as text everywhere. The PostgreSQL port does not, so status names such an index too. `known_issue_two_spellings_of_one_json_value_are_both_claimed` shows it.
