# One judge asks all three memories of keys

## The problem

A key must be saved together with its write. So plain writes keep theirs in the node's replies, claims in `meshrow_outcomes`, and schema changes in the fleet state. Each took "not here" for "never ran", and two of them forgot without a trace. Independent tests, run by models, made a UUIDv7 run twice in five ways.

## Options

| Option | Why not |
|---|---|
| One memory: note every key in the node's replies before it leaves | A sync before each keyed claim, which would add to its round trips |
| Have the node's writer judge every key | Claims would wait behind its batches and syncs |
| Refuse every key that is older than the last schema change | Each deploy would refuse the writes that are on their way, and bare keys have no age |
| **Before a write runs, read the other two memories** | A few indexed lookups, on the client's thread |

## The rule

Each memory says *used*, *perhaps* or *never*, and can forget only by making its answer *perhaps*. A write runs only if the other two say *never*. Its own memory is asked in the same step as the write, as before. If that has the key, the repeat gets its reply, unless it is a claim and the node has run a plain write under that key. While a request is being served no memory may have its key yet, so the node keeps that key from the other ways. For a claim, that lasts [until its outcome is settled](bugs/unknown_claim_shares_its_key.md).

| Memory | How it forgets |
|---|---|
| The node's replies | [Floors](key-memory.md) |
| `meshrow_outcomes` | A floor for UUIDv7s, and one for bare keys. The table is never dropped |
| The fleet state's 1,000 | It moves the key to each node's replies |

The floors of the outcomes are in each new row, after all that 0.6.0 reads. A row of their own would have changed `min(n)` or `max(n)`, by which 0.6.0 judges keys.

Not every gap in the node's replies is held against a claim, since that would end "send it again to any node". A boot or a new disk counts only if the schema has changed since the key was made, or [the claim's table may once have been plain](bugs/newer_node_refuses_a_claims_retry.md). Otherwise the same statements were a claim the first time too. A bare key has no time, so [only the second test clears it](bugs/bare_key_runs_again_as_a_claim.md).

## Returned rows

A retry after a change of leader needs the first reply, so that is replicated, and every node's file has it.

| Option | Why not |
|---|---|
| Keep only counts | A retry after `unknown_outcome` would lose the number that it had taken |
| Keep rows only in the leader's memory | They are needed just when it dies |
| Refuse queries on the table | Programs read `data.db` directly, and backups copy it |
| **Encrypt them, and erase them after ten minutes** | One more small write for each outcome that has rows |

The secret is a hash of the key, the access token's name and the statements, and the table has none of the three. Whoever has the file within those minutes, and can guess all three, can read the rows. A UUIDv7 cannot be guessed.

## What remains

- Two different requests under one key can both take effect, if the first is a claim of unknown outcome and its node restarts. The node acknowledges only one.
- A node that has joined or got a new disk since a claim's UUIDv7 was made refuses that claim for good if a table of that name may once have been plain.
