# Checks of 0.6.0

**In short.** A tester who wrote none of the code recorded what clients sent and got back while nodes failed, and checked each record against the promises. No record showed a wrong answer or a lost write beyond the stated limits. Two faults are open: schema changes stall on starved cores, and one node logged a panic as it stopped.

## Method

Each run has seven nodes in three regions, on loop devices, under 45 to 75 s of load. The program was a development build on a busy, shared machine. A seed fixes the choices, and not the timing. The recorder is not in this repository. It tests itself by corrupting the record in 21 to 25 ways.

It has 54 checks of older promises, and these for 0.6.0:

| Promise | Check |
|---|---|
| A key never runs twice | Acknowledged requests are sent again after their node's disk was replaced. Each must get its first result or 409 |
| A refused key writes nothing | The write must be absent at the end. On an unchanged disk, so must its earlier tries |
| An undo is exact or refused | The rows must be exact. A forced undo is run again, and must then be exact |
| One more voter after a power cut | Four of seven must not answer, and five must |
| The audit raises no false alarm | No node may report differing rows or refuse a table |

## Every run

| Commit | Seed | Cores | Faults | Result |
|---|---|---|---|---|
| Before 2f48b822 | 91001 | | Mixed | Two checks failed: A |
| 2f48b822 | 77102 | 4 | Mixed | Pruning failed: B |
| 2f48b822 | 91002 | 4 | Fleet-wide power cut | A schema change failed: C |
| 2f48b822 | 91003 | 4 | Partitions, power | No check failed. The self-test missed one: D |
| 2f48b822 | 91004 | 4 | Fleet-wide power cut, two lost disks | **A schema change failed, and two plain writes were slow: E.** The self-test missed one: D |
| 2f48b822 | 91007 | 4 | A region cut off, an old image | A log line failed: F |
| 9b81a9fb | 91004 | 4 | Fleet-wide power cut | **A schema change failed: E** |
| 670de7e9 | 91004 | 8 | Fleet-wide power cut, two lost disks | Clean |
| 670de7e9 | 77102 | 8 | Mixed | No check failed. The self-test missed one: D |
| 670de7e9 | 91006 | 8 | Partitions, kills, power | Clean |
| 670de7e9 | 91005 | 8 | Retirement, lost disks | **A panic at a stop: G.** Two more checks failed: H |
| 04457419 | 91008 | 8 | Partitions, kills, power | Clean |

The runs on four cores shared them with each other, or with builds.

## What failed, and why

- **A, the recorder.** All 4,415 failures of one check were the new refusals of bare keys, and none of those writes was there. The other's 33 were feed entries with values of a dropped column. Most clients now send UUIDv7s, and each dropped value must be flagged on its row and belong to a column that the load drops.
- **B, the recorder.** Two disks were lost together, so pruning waited for `--disk-lost`, as in 0.5.0. The recorder now runs the command that status shows, and then demands pruning.
- **C, the recorder.** A new check wanted a schema change from five of seven voters after a power cut. [That takes all of them](../docs/operating/restarts.md#after-a-power-cut). It now wants reads from five, and a schema change within 15 s of the rest's return.
- **D, the recorder.** The self-test corrupted a read of which the check demanded nothing. It now picks other reads, and catches every corruption in those records. Why the pick for staleness missed was not traced.
- **E, open.** With the load still running, a schema change was refused for 15 s. Once, two voters took 14 and 25 s to catch up. The other time all were ready, and rival schema changes timed out beside slow transactions. In the first run two plain writes also took 5.1 and 5.5 s. On eight cores the same seed decided in 0.07 s. That points to starved cores, and does not prove it. Nobody tried 0.5.0.
- **F, the recorder.** It took a node's correct warning that its disk was rolled back for damage.
- **G, [since mended](bugs/panic_at_a_clean_stop.md).** Just after a node had logged `stopped`, a client's task polled a timer of a runtime that had been shut down, and the panic was logged.
- **H, the recorder, not mended.** One client does not check that its last write is there. It went on at number 34 after its first 33 were stranded by a retirement. That one hole explains all 596 reads that seemed partial. The skips that the feed's check showed are at that same write.

No second person has reviewed these changes to the recorder.

## What no record checked

- Upgrades, format 6's switch, forks, and replays of stranded writes.
- That the audit finds real damage, and `choose`.
- `expect_rows`, `import`, parameters, SQLite's answers, and the PostgreSQL port's new refusals.
- Clocks in SQL, the age of history, narrow paths, `meshrow_members`, certificates, and deleted values on a new node.
- An old image beside a member that was just retired, the expiry of keys, and `other_region`.

Undo was checked thinly: 66 results in all, of which one had been forced past an absent member.

## A test that fails now and then

`two_halves_that_both_wrote_merge_under_readers_and_writers` failed in one of three runs of CI, after every check of the rows had passed. It wants n0 and n2 each to count a snapshot. The logs show that n1 and n2 merged one, while n0 got the rows without. The planner that chooses between a snapshot and a replay is as in 0.5.0.

We tried accepting either node of the larger half. A second reader, a model, rejected that: a side should keep in step, and the test is what notices if it does not. That version also failed two of three runs on a nearly idle machine, whose logs we did not keep, and passed six run side by side. So the test is unchanged, and it turned out to show [a fault of the product](bugs/own_writes_count_as_strain.md).

## The main job on 60 processes

One run of f07fa309, with [the manual's command](figures-of-0.5.0.md#calm-on-60-nodes) and the files in memory, passed every check. Lag at p99 was 137 ms, and 5.7 ms above each pair's floor, also after three nodes were killed. It was not alternated with 0.5.0.

## Two planted bugs that are caught less well

A second reader, a model, judged both of these changes weaker.

- **`recall-no-donor`** is no longer caught by its simulator test, since the changes for bad links. It named a unit test for a while, which does not cover the call in `transfer/mod.rs`. A new history, with 18 members cut off, catches it again: two of its eight seeds take 13.1 s without the recall, and none over 11.3 with it.
- **`rows-without-schema`** needs a race. The checker found it in the first seed of one run, and in none of five seeds in the next. The three schema changes of a sweep came within 300 ms, which on a slow machine is before the fork. With `--keep-altering` more follow at growing intervals until the sweep ends, and five seeds of five then found it on a starved machine. It searches five again.
