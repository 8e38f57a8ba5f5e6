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

## One meaning each, in 0.6.0

A review found four words with two meanings. A search found up to four. Each word stayed with the meaning that users see, even where that was the rarer one in the code.

| Word | It means | Its other uses became |
|---|---|---|
| Fork | A fleet's split | *Shadow*, for a writable copy of the file's pages, as in shadow paging |
| Seal | The decree that allows pruning | *Imprint*, for a commit's checksum in the first page. A log's segment is *closed*, and a packet is *encrypted* |
| Fence | The number that a lock hands out | *Barricade*, which holds writes during a schema change, and *lockout*, which keeps programs from the file |
| Token | Text that names a write | *Access token*, always in both words |

"Barrier" lost, since consensus has a read barrier. "Draft", "overlay" and "clone" were taken too.

Some uses stay. `--tokens-file` is a released flag. The lexer's `Token`, a memory `fence` and a random generator's `fork` are their fields' own words, and no reader takes them for ours. The format of stored data did not change.
