# Parts that own their state

**In short.** Any of 32 files could change any field of the engine, so no step could be understood by itself. Each part of the engine now owns its state, and takes what else it needs as arguments. A test keeps their imports in one order. Behaviour and speed did not change. A second pass looked for code to delete, and found almost none.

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

At first `disk` still reached `api` through `history`, which wrote the change feed's lines. Those moved
to `node`, and three result types to `model`. `deny.toml` now lists the crates that may depend on `api`.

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

## A second pass

We expected that a product which had grown by 45% would have thousands of lines to spare. It has not.

| Search | Found |
|---|---|
| Runs of seven or more equal lines | Flags, lists of keywords and frozen copies of old formats |
| Functions with similar tokens | Seven conversions to and from rusqlite's values, and about ten copies of quoting or hex. They now share four functions and a library |
| Every `pub fn` and `pub const` marked `#[deprecated]`, so that the compiler lists their callers | About 50 with no caller in the product. Four could go. The rest are the Rust client's, or let a test or the simulator see or set some state |
| Leftover switches | None. `--direct-apply=false` stays, since tests compare the page editor with it |
| Code that only talks to 0.1.0 or 0.2.0 | None. `Message::Offers` looked like it, but 0.3.0 still sends that |
| Experiments without a commit | None. One measuring script was missing from their list |

We kept three things that look like copies:

- `schema/src/released`, 517 lines. Without it, the retry of a write whose key an old release stored would get a conflict.
- The parser in `live/src/plan`, 564 lines. Replacing it could change which queries are incremental.
- `delivery/together.rs` and `sync/meeting.rs`. Both wait for a sample of nodes, but only the second has entries that expire, rounds and a donor.

| Step | All lines | Lines of code alone |
|---|---|---|
| f4bda11 | 93,155 | 74,535 |
| Before this pass, 1135f295 | 135,505 | 108,325 |
| Cutting `api` from storage, and sharing conversions | +3 | -6 |
| Deleting unused functions | -30 | -22 |
| Splitting five files and one function, breaking cycles, and rewriting comments | +363 | +94 |
| After it, 5aa9b681, with the bug fixes that landed meanwhile | 136,521 | 108,939 |

So the pass made the product longer. Two thirds of the growth since f4bda11 are in `store` (11,400 lines), `core` (6,300),
the new `pages` (4,700) and `pg` (4,500). To shrink those, a feature or a fast path would have to go.

We rewrote about 170 module headers and 170 other comments, and gave six crates a table of their modules. None of these steps
was timed, since they only move code.

### Import cycles

Cargo allows none between crates. Between a crate's top-level modules, `history` and `live` now have none, like `core`. These remain:

| Crate | Modules in cycles | What ties them |
|---|---|---|
| `schema` | 17 | `Catalog::from_ddl` calls the planner, and the catalog strips what planning added |
| `store` | 14 | The VFS, checksums and checkpoints share state, and several modules take a `Database` |
| `pg` | 11 | The catalog and the translator use each other |
| `disk` | 10 | Every folder uses `Shared` and `Writer`, which hold a part of each |
| `client`, `net`, `node`, `pages`, `values` | 3 to 6 | One or two shared types each |

## Next

1. Break the cycle in `disk`: move `Shared`, `Replica` and `Moment` below the folders that use them. Then do `store`.
2. Split `bring_back` in `file/src/durable/repair.rs`. At 159 lines it is the longest function.
3. Once 0.3.0 need not be upgraded directly, delete the branches for moves
   before format 4.
4. Send a trusted disk that has moved through `moved.rs` too. The clone detector could then drop its
   wait for the former address. That changes behaviour, so it needs sweeps with moves.
5. Make fixtures for the two tests that run 0.1.0.
