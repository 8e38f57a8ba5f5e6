# The manual's exceptions

A model listed every place where the manual of f7a35ee promised less than the project's requirements, and every pair of pages that disagreed. There were 99 and 16.
This is what became of those that described a lost write or a wrong answer. The others were about time, limits, upgrades or access.

## Gone with a fix

- A replaced directory was retired after an hour, which stranded its writes.
- A migration of unknown outcome could put its rows out of series with its node's writes.
- Unsent writes that had left the log were lost with a damaged `data.db`.
- A damaged end of the log was cut off in silence.
- A rolled-back or cloned disk answered alone by default, and a clone took over after 3 s.
- A node that was short of disk, or had a recent backup poured over it, answered from old rows.
- Other programs saw old rows, or no tables, in the file of a joining or restored node.
- A subscribed sum differed from a fresh query's.

## Known issues

Each has a line in the README.

- [Old images](bugs/known_rolled_back_disk.md) that reach only stale peers, and the [forks](bugs/rolled_back_sole_voter_forks.md) and [forgotten decrees](bugs/confirmed_schema_change_forgotten.md) that images can cause.
- [A replaced disk](bugs/replaced_disk_lacks_what_the_old_one_showed.md) that lacks what the old one showed.
- [Damage that is read before it is found](bugs/damage_read_before_it_is_found.md), and [a majority with a wrong row](bugs/snapshot_copy_overrules_right_row.md).
- [A reader that keeps a deleted file](bugs/other_user_reads_deleted_file.md).
- [Frozen clocks](bugs/wait_and_staleness_untrue.md), and [a start after 48 hours](bugs/idle_fleet_stamps_too_early.md).
- [Rare spellings in old columns](bugs/old_columns_miss_rare_spellings.md), and [SQLite's meanings on the PostgreSQL port](bugs/postgres_differs_in_silence.md).
- [A row that merges past 1 GB](bugs/row_merged_past_1_gb.md).

## Part of the design

| The rule | What follows from it |
|---|---|
| A plain write has one copy at first | It is lost if that copy is destroyed. Erasing the directory of a running node does that, and so does damage that parity cannot mend. What can still be read is stranded. |
| Nodes take writes without asking each other | One of two concurrent edits wins, and a clock may choose. An insert loses to an unseen delete, a `DELETE` spares rows on their way, two clients can claim one key, and a write to a dropped column goes with it. |
| A retired member's markers may be gone | Its later writes are stranded. A replay is a new write, which may be cut down to cells if the log has lost the transactions. |
| An operator's word stands in for proof | Force, `--trust-disk` and `replay --force` can strand, fork or revive. A node that is given no secret and no seed founds a fleet of its own. |
| A promise is about one transaction, or one moment | An import is many transactions. A subscriber has whole ones only at boundaries. An idempotency key is known to one node. A strict write is visible before it has its copies. |
| An intact node serves while it is cut off | It may be old, though never older than it has shown. `max_stale` tells a client how old. |

## The contradictions

In every case one page had left out an exception that the other gave. Both now say the same. The promises of [the guarantees](../docs/guarantees.md) are as the requirements have them,
and point to the known issues for the cases that break them.
