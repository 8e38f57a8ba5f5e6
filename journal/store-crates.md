# The store as five crates

## The problem

`store` had 36,600 lines in 14 modules, and almost every module imported almost every other. The lowest ones named `Database`, which is the highest. Nothing stopped a new import from running backwards, and any edit compiled all of it again.

## The options

| Option | Imports that had to turn round | Verdict |
|---|---|---|
| One crate, with a test of the modules' order, as `core` has | All of those below, and the cycles within each layer | The test can come only once the last cycle has gone, and builds stay serial |
| Five crates: `budget`, `file`, `tables`, `sql` and `store` | 21 pairs of modules, most of them for one name | Chosen. The compiler keeps the order |
| A crate for each module | The same as the first option | `file`, `durable`, `integrity` and `pager` share the checksums and the WAL's state. Parting them is a redesign |

I had guessed that the cycles were deep, and had put the split off. Listing the names behind each backward import showed that nearly all were things in the wrong place:

- A still as a database of its own, and the draining of reads, are about pages. They went from `workspace` and `read` to `file`.
- Row digests, unbuilt indexes, a table's rules for clients' rows and `View` went to `tables`.
- `Local`, the outcome of a client's transaction, went from `database` to `sql`.
- A staged file and a publication took a `Database` only for its pages. They now take the pages.

Other crates still use only `meshrow-store`, which exports what it did.

## What it costs

About 250 items went from `pub(crate)` to `pub`, so the compiler no longer reports them if they fall out of use. Small functions that are not generic cross crates only by link-time optimisation, which the release profile has. The split was not timed by itself.

The pager's tests and four others need a whole database, so they live in `store/src/database/tests`. The test of format 2's versions now calls the upgrade itself, and not through `Database::open`.

## What is left

Modules within a crate still import each other: `budget` and `memory`; `file`, `durable`, `integrity` and `pager`; `rows` and `versions`; `sql` and `workspace`.
