# Inserts that did not know of a delete

## The problem

Under [stamp order](merge-rule.md) the later of an insert and a delete won. So a cut-off node that had never held a key brought it back
with an upsert, after a strict delete. With a fast clock it did so even if it wrote first. Both were seen on real processes.

## Options

The rules were compared in a separate model of one key, by every history of five writes with staggered pruning and snapshots. That
model is not in this repository. Its results:

| Rule | What breaks |
|---|---|
| Stamp order | Rows come back |
| Causal length | Markers can never go, or nodes diverge |
| Order an insert at what its node held, or count from the prune point | Pruning chooses between two inserts that both knew |
| An insert must know the newest delete | When both sides delete a row, a later insert can vanish |
| **Eras** (`core/src/rows/merge.rs`) | Nothing |

## What the model left out

- **Who knows how far a node has pruned.** The first plan passed the ledger's prune point into every merge. But a snapshot's file has
  been pruned by its donor, and a staged file has no ledger. So the file says it, and the number travels with the pages.
- **Joins.** The rule needs a receiver to hold every delete that the author has forgotten. Members do, but a node that replays the log
  from far back could take an insert before the delete that it followed, and lose the row alone. An origin's first write after pruning
  now depends on the seal. Pruning waits a second, so that peers have the seal by then and lag has no blip.
- **Seals come too early after a retirement.** A member can report, insert, and only then get the retired member's delete. So a node
  prunes to the lower of the seal and the least *settled* that it holds.
- **Rolled-back disks.** With the rule on, 2 of 40 seeds that stage late writes diverged. A disk that was rolled back unseen inserted a
  key whose marker some nodes had pruned. No merge can mend that, so the rule stayed off until such starts were refused.
- **An update in its insert's own transaction** used to need no version. Now the insert may be skipped while the update acts on
  another row, so it has one.
- **Versions can get older.** A delete at 50 beats an insert at 100. If the insert's entry has spilled and the delete's is pruned first,
  the insert's shows again. A sweep also found that a repeat of the losing insert won once the marker had gone. So an entry now lasts
  as long as the latest write that lost to it.
- **The checker's "no cell that was overwritten"** raised five alarms in one run. Each was a node's own insert that had since been
  skipped, which lets an older row show again.

## Cost

An insert or delete can no longer skip runs that are older than itself, which would have slowed a bulk load. A run that holds only
bare inserts cannot beat it, so those are still skipped. That is known only of runs written since the start, which spared a new field on disk.

Markers are known only after capture. Encoding the effects again would cost every local write, so the bytes are copied with the
markers spliced in, and not at all for a transaction of updates. Stored versions of format 3 decode as they are.

| The store alone, on the Larkspan workload | Stamp order | Eras |
|---|---|---|
| Instructions to apply 20 s of traffic to 1M rows | 3.68 billion | 3.72 billion (+1.2%) |
| CPU for a row at 4M rows, three runs | 10.7, 10.9, 11.2 µs | 10.6, 11.8, 12.0 µs |
| The same with 3M markers held back | 13.7, 14.7, 14.9 µs | 14.5, 14.6, 16.0 µs |
| Instructions for 2M deletes of random keys with pruning held back, and 10 s of traffic | 28 billion | 35 billion |
| Bytes received for a row change, 900 simulated nodes | 55.42 | 55.51 |

The commits are f40d6b4 and 3e72d10. The command is `apply FILE --seed 1 --batch 20`, under `valgrind --tool=cachegrind` for instructions,
and the times are from an idle 32-core AMD EPYC. The times' ranges overlap, and their medians differ by more than the instructions do. The
added instructions are spread over decoding and encoding, with none worth attacking alone. The bytes are from `meshrow-traffic run --seconds 6`.
A transaction with inserts or deletes grows by 9 bytes, and by 17 for each marker that it names. Once for each seal, an origin adds a dependency.

## How it is tested

`store/tests/store/seals/` runs real stores under real ledgers, and judges each row by which writes had seen which. 2,000 seeds pass,
with 42,789 seals, 3,795 admissions, 3,414 retirements and 3,104 lost inserts. The random histories did not catch pruning straight to
the seal, or dropping the dependency on it. The two scripted histories there do.
