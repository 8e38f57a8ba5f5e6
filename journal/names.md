# Names and folders

**In short.** The code used its own words for things that have usual names, such as "marker" for tombstone. We renamed them in one commit, and left alone all that users see or that is stored. The table below translates older entries.

## The problem

The code had its own word for most things that have a usual one. A reader who knew replicated
databases found no "tombstone", "consensus" or "anti-entropy" in 121,000 lines. The engine was 32
sibling modules, and the test rigs sat among the product's crates.

## The choice

One script renamed identifiers, files, comments and the manual in a single commit, while no branch was
open. It left every string alone, so messages, stored keys, status fields and metrics are unchanged.
Older entries of this journal keep the old words.

| Old | New |
|---|---|
| marker | tombstone |
| ledger; card | fleet state; member info |
| council; canvass; freight | consensus; quorum round; large proposal |
| piece | fragment |
| `Summary`; `Stamp` | `VersionVector`; `HlcTimestamp` |
| the engine's repair | anti-entropy |
| outcast; double | expelled; clone detector |
| strain; upkeep | apply lag; maintenance |
| `Still`; graft; keeper | `PageSnapshot`; direct install; journal writer |
| shelf; `Leftover` | chunk spool; `PartialDownload` |

The engine's files went into `startup`, `sync`, `delivery`, `acks` and `admin`. The simulators, the
checker, the benchmark and their helpers went from `crates/` to `testing/`.

## Names that lost

- **"Metadata command" for decree.** Decree is Paxos's own word, it has a verb, and users see it in
  status and in a metric. A second word for it would have had to be explained in both places.
- **"GC watermark" for prune point.** Users see `prune_point`, and the verb stays "prune".
- **"Cluster state" for ledger.** The manual says "fleet" everywhere else.
- **"Evicted" for outcast.** That word is kept for a member whose key an operator has revoked.
