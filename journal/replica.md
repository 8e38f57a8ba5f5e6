# One install and one recovery, in the node and the simulator

## The problem

The simulator installed a snapshot in one step, always into the donor's file, and its disks needed no recovery. The node chooses a direction, merges, follows its log and judges the image again.
None of that had run under random faults.

## What moved

`core/src/replica` has those steps, and recovery's pairing and replay, over traits that the data directory and the simulator implement. The rule that an outcast must stop answering before its install was written twice, and is now in
the transfer. The simulator makes its draft when the offer comes, so that the draft has the whole transfer to follow. Its tables reach the disk every 48 transactions and its ledger every 96, and each start replays the rest.
Neither draws a random number, so that old seeds keep their histories as far as they can.

4,000 new seeds found no violation. In 326 of them a draft followed the log.

| Planted bug | Caught |
|---|---|
| The merge leaves out the node's own rows | Yes |
| The draft does not follow the log | Yes; by random faults, and by a history that we then wrote |
| An outcast keeps no stranded writes | Yes |
| Recovery brings only the ledger forward; starts one record late | Yes; yes |
| The merge starts from the file with the older schema | Not by 400 random seeds. It needs a node that is far ahead of its donor and has missed a schema change, which a history now stages |

## Still only on real processes

Whether a directory is the same member, rebuilding from damaged files, an empty node's direct install, and a power cut between the steps of a replacement.
