# What the code assumes, and whether it holds

A review of `store`, `disk`, `log`, `pg` and `live`, by a model that wrote none of them. It read the code against
SQLite 3.55.0's source, and ran small fleets. "Read" means reasoned from the source only, and "run" means also tried.

## Bugs

| | What happened | Cause | State |
|---|---|---|---|
| 1 | With `g AS (json_array(x)) STORED`, writing `json('[1]')` gave `[[1]]` at the origin and `["[1]"]` on peers. A `CHECK` with `json_quote` passed at the origin and stopped both peers for good. | A value being written keeps its JSON subtype. A stored or shipped one has none. | Fixed: functions flagged `SQLITE_SUBTYPE` are refused in tables and indexes. |
| 2 | Clients that repeated an endless statement starved replication. | Its share of the writer was forgiven whenever its queue ran empty, which happens after each 4 MiB that the engine hands over. | Fixed; see below. |
| 3 | After a snapshot shrank `data.db` and it grew again, a power cut left a file that was called damaged. It needs a reader to keep the WAL from starting over. | Patches built on page versions that the checkpoint had cut off. | Fixed: pages past the cut are journalled whole. |
| 4 | The text `'-9223372036854775809'` in an `INT` column was a real at the origin and an integer on peers. | Affinity is not idempotent for -2^63: text becomes that real, and that real becomes an integer. | Refused. |
| 5 | `SERIALIZABLE` lost an update when the read was inside a savepoint that was rolled back. | The rollback dropped the read's check. | Fixed. |
| 6 | In a transaction, `JOIN b USING (k)` and `count(*) FROM B` missed its own writes to `b`. | The authorizer is not asked about columns matched by name, and reports a counted table as it was spelt. | Fixed: tables are found by name. |
| 7 | `JOIN _meshrow_meta USING (key)` read an internal table. | The same. | Fixed for statements. |

Each fix has a test.

Bug 4 had a second form. With generated columns SQLite applies affinity, computes them, and applies it again. The row then
holds an honest least integer, but `typeof(x)` was stored as `real` at the origin and `integer` on peers, and plain SQLite fails
its own `integrity_check` if such a column is indexed. A `BEFORE` trigger does not see the real either. So a table with
generated columns refuses the least integer in its numeric columns: one value refused is better than a divergence.

### Open

- **Values of tens of megabytes pass the memory target**; see below.
- **The larger side serves.** [Copies of one flipped bit](limits-of-the-design.md#which-side-of-old-damage-is-right) can outnumber a right row, whose nodes then refuse its table until an operator chooses.
- **An unreadable sector ends the process** (read), since pages are mapped. It says which file.
- **A query's sort has no limit but its time,** so it can fill the data directory's disk until it fails.

## SQLite

| Assumption | Source | Verdict |
|---|---|---|
| No checkpoint passes an open read, and a read that uses no WAL blocks all copying | `walCheckpoint` | Holds |
| The WAL starts over only when all of it is copied, so every generation is journalled first | `walRestartLog` | Holds |
| A partial checkpoint leaves each page at a version that the journal covers | `walCheckpoint` | Holds |
| A page once in the file stays there | `walCheckpoint` truncates | **False**: bug 3 |
| `wal_checkpoint(NOOP)` counts frames and copies none | `SQLITE_CHECKPOINT_NOOP` | Holds |
| A frame's page is written before its header | `walWriteOneFrame` | Holds, and the buffer takes either order |
| The file layer writes under 128 KiB at a time | `seekAndWriteFd` | Holds |
| A full disk is reported, and the WAL stays usable | Run: 12 fillings of a real file system under writes | Holds: none of 935 acknowledged transactions lost, no refused one appeared, reads went on, writes resumed within 1.7 s |
| Another program may keep the file open through kills and snapshots | Run | Holds |
| A value read back and written again is the same value | `applyAffinity`; run on 48 other values in 5 column types | **False** for one: bug 4 |
| A deterministic function depends on its arguments' values alone | `sqlite3_value_subtype` | **False**: bug 1 |
| An index entry is rewritten when its value changes to an equal one, such as 1 to 1.0 | `OP_IdxDelete` skips only identical records | Holds |
| Triggers see every change under `OR REPLACE`, `IGNORE`, `FAIL`, `ROLLBACK`, upserts, `UPDATE FROM` and key changes | Run | Holds |
| The authorizer hears of every table that is read | Run | **False**: bugs 6 and 7 |
| The progress handler bounds a statement's time | Run | Only between instructions: see [slow statements](slow-statements.md) |

Crash points were read, not run, apart from bug 3: a WAL that is behind, ahead of or absent from the journals; a torn record;
a cut during a repair or a journal's turn; and another program checkpointing first. Nothing else was found there, nor in the
`unsafe` blocks, the queue of recent versions, log recovery, snapshot merging, stranded writes, idempotency keys or live
queries' plans.

## PostgreSQL's protocol and other crates

| Assumption | Source | Verdict |
|---|---|---|
| After an error, messages are skipped up to `Sync`, which rolls back the implicit transaction | PostgreSQL's "Message Flow", as quoted on its lists; run | Holds |
| An empty statement, a suspended portal and a write with a row limit get the usual replies | Run with raw messages | Holds |
| `pgwire` 0.45 returns errors for short or overlong messages | Run | Holds. Any negative parameter length reads as NULL |
| A `snow` message has at most 65,535 bytes with its tag | `snow::TransportState` | Holds |
| Mapped files are not shortened while in use (`memmap2`) | Read | Holds for this process |

## tokio, hyper, rustls, postcard, zstd and snow

A second model read `net`, `node`, `pg`, `client` and the snapshot's compression, which it had not written, against these
crates' sources and documentation. The rows marked * are about its own code.

| Crate | Assumption | Verdict |
|---|---|---|
| hyper 1.13 | A connection carries any number of requests at once | **False**: HTTP/2 stops at 200 by default, so a client's 201st subscription, and all that it sent after, would wait for ever. Now 16,384, with a test of 1,000 |
| | A client that hangs up drops its request's future, which stops its query | Holds, since `half_close` is off; run |
| | An idle connection is never timed out | Holds, since the 30 s default for headers is turned off |
| | TCP keep-alive finds dead clients | Holds, but only after the kernel's two hours, unless there is something to send |
| tokio 1.55 | `notify_waiters` reaches a `Notified` that exists and has not been polled | Holds |
| | Shutdown reaches every PostgreSQL session | **False**, by our own race: a session was listed only after its client had been told that it was in. Fixed |
| | `block_in_place` may be called on a clients' thread | Holds: each is a multi-thread runtime of one worker. It would panic on the engine's, which never calls it |
| | Dropping a blocking task's handle does not stop it | Holds, and is allowed for by a flag |
| | What a `select!` drops is safe to drop | Holds: reads are cancel-safe, and a half-written record goes with its connection |
| rustls 0.23 | A certificate that is trusted can be served | **False** if it is marked as an authority, as OpenSSL's default is. The client now takes that very certificate; run |
| | webpki checks dates before it reports that mark * | Holds; run with an expired one |
| | A key that does not match its certificate is refused at the start | Holds (`keys_match`) |
| | Written bytes are sent only after a flush | Allowed for: a session flushes at `Sync`, `Flush` and the end of a query |
| postcard 1.2 | A false length cannot make it allocate much | Holds: a sequence longer than the input gives no size hint, and serde caps a map's |
| | No type needs a self-describing format | Holds: none is untagged, flattened or conditionally skipped. Clients' results are kept as JSON for that reason |
| | `from_bytes` notices extra bytes | It does not, and nothing relies on it. So a field added at the end needs a new version, or an old node ignores it |
| zstd 0.13 | A chunk cannot expand past its buffer | Holds: `decompress_to_buffer` fails at the capacity |
| | A damaged chunk is noticed | Holds by our own sum of the plain bytes |
| snow 0.10 | A nonce is never used twice | Holds: it fails when they run out, and each connection has fresh keys |
| | A handshake fits 1,024 bytes | Holds, since names and regions are limited |
| | The secret is hard to guess from a recorded handshake | **False** for a short one, and for a comment in the secret's file, which was accepted as a secret. Both fixed |

No advisory database was checked. `cargo deny check advisories` clones it from GitHub, which the build machines cannot reach.

## Random SQL on three nodes

Each run drew tables with odd affinities, collations, keys, defaults, checks, generated columns and expression indexes.
All nodes wrote to them while schema changes raced the writes, with partitions, and in most runs snapshots. After each round
the tables and the indexes' contents were compared. Two of nine runs failed, both with -2^63 among their values. Five runs
without it, two of them with `kill -9`, were clean over 224,000 committed transactions, 1,800 schema changes and 28
snapshots. They also ran `integrity_check`, and mending never touched a row.

## Large transactions

Three nodes on tmpfs, on 32 cores at a load of about 100, so the times are long. These are the peaks of `RssAnon`, sampled
every 20 ms, for one transaction after another on one fleet.

| Transaction | Acknowledged | Everywhere | Origin | Worst receiver |
|---|---|---|---|---|
| Insert 1M rows of 250 bytes, with an index | 9 s | 34 s | 121 MB | 111 MB |
| Change 1M keys (2M row changes) | 23 s | 58 s | 169 MB | 145 MB |
| Insert 2M small rows | 23 s | 46 s | 176 MB | 160 MB |
| Insert 4 values of 60 MB | 7 s | 25 s | **519 MB** | **351 MB** |

Memory is bounded by the largest row, of which an origin held about six copies and a receiver three ([fewer now](write-path.md#large-values)). It was back to 180 MB
after 15 s. On an earlier build the first transaction took 27 s, close to the limit of 30.

## A runaway writer

Three clients repeat an endless statement on one node for 150 s, while another node writes 6,000 rows a second.

| | Worst lag on the first node |
|---|---|
| Before | 122 s, and growing |
| Replication keeps its turn until it has left the writer idle for an eighth of the write's time | 30.1 s and 30.0 s in two runs, catching up between statements |

A share of time alone cannot do better than the 30 s that one transaction may run. [Slow statements](slow-statements.md) now leave the writer.
