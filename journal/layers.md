# Parts that own their state

**In short.** Any of 32 files could change any field of the engine, so no step could be understood by itself. Each part of the engine now owns its state, and takes what else it needs as arguments. A test keeps their imports in one order. Behaviour and speed did not change.

## The problem

[The rename](names.md) put the engine's files in folders, but 32 of them still added methods to one
`Engine`, and each could reach all of its fields. Nothing showed what a step might change. `disk` and
`store` had 37 and 54 modules side by side, and both imported the HTTP API's crate.

## The engine

| Option | Outcome |
|---|---|
| A struct of borrows for each part, as in openraft | Used only for start-up, whose steps share nine things. Elsewhere each struct would repeat the same eight fields |
| A view of the engine that is built for each call | Not built. Making it while a part is borrowed needs a macro |
| One owned `Node` for what all share, and other parts as arguments | Chosen. A signature shows what a step borrows, and whether it changes it |

No folder names `Engine` now. Eight files beside the folders pass events to the parts.
`crates/core/tests/layers.rs` keeps the imports in one order, in the crate and in the engine. All three
of its tests fail on the earlier code. Files within one folder may still import each other.

A script did most of the work: it found what each method used, directly or through others, and made
those its arguments. That showed four things in the wrong place. The roll call belongs to
administration, and `spreading` to sync. Every part asks whether the node speaks for its member, so
the clone detector and the disk's trust went into `Node`.

We guessed that the code would stay the same length. It grew by 565 lines, from longer signatures and
the host's getters. And `Node`'s fields are open to every part, so only a comment says that start-up
alone changes `state` and `trust`.

### Behaviour and speed

Sixty seeds of the simulator, six of each kind, gave the same trace of every frame before and after:
1.3 GB in all.

We ran `meshrow bench --nodes 6 --regions 3 --observers 3 --rows 100k --duration 12` alternately on
9fb2d414 and 43545d47, with data in memory, on 12 cores of a busy machine. Every run passed its checks.

| Seed | Lag p99 before, ms | After | CPU for a row on the median node before, µs | After | On the busiest before | After |
|---|---|---|---|---|---|---|
| 811 | 117 | 117 | 53.5 | 53.8 | 59.5 | 59.4 |
| 812 | 118 | 118 | 54.7 | 48.7 | 56.4 | 60.5 |
| 813 | 118 | 118 | 54.7 | 49.8 | 77.1 | 79.4 |
| 814 | 117 | 117 | 54.7 | 47.0 | 77.4 | 75.0 |

We take the differences for noise. The steps below only move or delete code, and were not timed.

## Storage

The modules of `disk` and `store` are in folders by job. Values, statements, results and errors went
from `api` to a new crate, `model`, so `disk`, `store`, `schema` and `values` no longer import `api`.
A second set of types for storage would have cost a conversion for each statement and row.

`disk` still depends on `api` through `history`, which writes the change feed's lines.

## What was deleted

- The rule that trusted a disk once a peer of 0.1.0 had been met: about 25 lines in `core`, `net` and `node`.
- Four tests that ran 0.1.0 or 0.2.0 beside this release: about 190 lines. The tests of going back now
  use 0.3.0, and CI no longer builds 0.2.0.

We expected much more. Nearly all code that mentions an old release reads its stored data, and must
stay. That includes `schema/src/released`, which spells statements for old idempotency keys. CI still
builds 0.1.0, because two tests need tables that only it can create.

We also deleted the check that an order to give way waits for format 3. A test caught that, and we put
it back: a fleet that opens old data writes its old format until the decree.

A search for runs of six or more repeated lines found little in the product but signatures, flags and
lists of constants.

| Lines in `crates/*/src`, without tests | f4bda11 | 93108e88 | dbeb48fc |
|---|---|---|---|
| The product | 93,155 | 130,295 | 134,659 |
| `core` | 21,374 | 26,053 | 27,421 |
| The engine | 8,287 | 10,740 | 11,585 |

Most of the last step's growth is work on speed that landed meanwhile.

## Start-up did not shrink

With the clone detector and its tests, it has 2,124 lines, against 1,517 in f4bda11. We found no other
rule that could go without a change of behaviour. See [the earlier miss](starting.md#a-miss).

## Next

1. Once 0.3.0 need not be upgraded directly, delete `startup/heir.rs` and the other branches for moves
   before format 4.
2. Send a trusted disk that has moved through `moved.rs` too. The clone detector could then drop its
   wait for the former address. That changes behaviour, so it needs sweeps with moves.
3. Make fixtures for the two tests that run 0.1.0, and take the feed's lines out of `history`.
