# SQL that is accepted and ignored

## The problem

An independent test, run by a model, gave one job to two workers with `FOR UPDATE SKIP LOCKED`. The translator cut the clause out of the text, and nothing read its last two words.

That was one of a kind. Our parser knows the SQL of many databases, and the translator read only the fields of its tree that it knew. We went through the other fields and the session's commands, and tried 49 statements that PostgreSQL rejects. 0.5.0 answered 38. The worst:

| Statement | What happened |
|---|---|
| `DELETE FROM t TABLESAMPLE BERNOULLI (0)` | It ran without its sample, on every row |
| `SET TRANSACTION NOT READ ONLY` | `NOT` was skipped |
| `SELECT substring(s FROM 2 FOR share)`, with a column called `share` | The length was cut out as a lock |
| `DEALLOCATE`, with no name | Every statement was forgotten |

## Options

| Option | Verdict |
|---|---|
| Make `SKIP LOCKED` work | Not built. It needs a table of the rows that open transactions have locked. [They hold none](postgres-transactions.md), so that an idle client delays nobody. The locks would also hold on one node only |
| Accept it in a statement that commits at once | Not built. That would still take a row which an open transaction believes that it has locked |
| Refuse it, and name a statement that takes a job safely | **Chosen** |
| Walk the tree with the parser's visitor | Not built. It reaches every node, but needs another crate, and would not notice a new field |
| Take each node apart with no `..` | **Chosen.** A new field of the parser does not compile until someone judges it |

The patterns are in [`translate/clauses.rs`](../crates/pg/src/translate/clauses.rs). Locking clauses now reach the parser, which judges their place. It lacks two of their strengths and lists of tables, so those are spelt again first.

**Wrong guesses.** From reading, we believed that `FETCH FIRST` after `WITH … DELETE` was dropped, and the message of commit 8f82405e says so. 0.5.0 refuses it. We also expected the parser to take `SELECT 1 FOR UPDATE`. It reads `FOR` as an alias there, as it does `ON`.

## Still accepted

These change no answer: `MATERIALIZED`, `ONLY`, `DEFERRABLE`, `FREEZE`, `lock_timeout`, `synchronous_commit` and `jit`.

## Tests

The module `clauses` of the PostgreSQL suite also checks its statements against a real server.
