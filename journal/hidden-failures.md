# Tests that could hide a failure

A model went through the tests and checks that allowed too much, had been made milder, or failed now and then.

## Convergence

Waits for copies to match allowed 90 or 120 s. They now allow 30, and every suite passed at once, on 32 cores at a load of 60 to 140.
The time counts from the start of the wait, so a test that first waits for a node's health still gives the fleet that much more.

## Checks that took the engine's word

| Check | It believed | Now |
|---|---|---|
| Whether a fleet can decide | Each voter, on whether it had recovered its votes | A voter that hears all the others for 5 s must have. One that hears only some is still believed until the run's end |
| Local | The mark, on whether it covers a disk | An intact disk that ran last is covered, and must have left a mark. For other disks the mark's word is compared with the tables |
| Waits | The ledger, on who is a member and what a member holds | The decrees' text and the tables |
| Tokens, strict copies, replies to decrees | The ledger, on being closed out, on what is sealed and on which decree passed | The recorded faults and the decrees' text |
| Barriers | Nothing, but it excused every fleet with one voter | It excuses only force |
| `meshrow-check`, waits | The node's count of members | At most one for each life that the history shows |

Both checkers still take the list of voters from the nodes. Their excuses for forgotten idempotency keys and for a clone's staleness rest on the recorded faults, and stay.

New seeds showed one gap in the model: it did not count a seat as lost whose successor had never started, so its operator left a booted voter waiting (1007000298, 2007000355).

Seed 2007000047 is open, and has not been staged on real processes. An operator vouches for a voter's clone, and the other side of a partition then changes the voters.
Just after the heal, the clone gives a `stale_seconds` that is untrue of the new voters.

Seed 3008000361 is open too, and not traced. A new member answers without a write of a neighbour that had itself joined 1.1 s before.
Both seeds fail in the same way on the protocol as it was before this work.

## Tests that had been made milder

| Test | The first failure | Outcome |
|---|---|---|
| The outside reader's snapshot | [A voter's own seal](bugs/reader_test_did_not_always_meet_a_snapshot.md) | Fixed, and the test restored |
| A start on a full disk | [A report that was logged and not committed](bugs/kill_before_a_report_stops_reads_on_a_full_disk.md) | Fixed, and the test restored |
| A directory that moves twice | The simulator lost the staged pieces twice. The write needs 20 s on those links, so three transfers in a row cannot fit 60 s | The test stages none, one and two losses. They take 22, 40 and 42 s |
| An empty node writes a snapshot once | A donor offered the image of an earlier join, so a second one was merged through the WAL. That costs time only | The restart stays, since the test is of a first image. A new test stages the earlier image, and saw two installs |

## Tests that failed now and then

To starve a test, we pinned it to two cores beside 12 or 20 busy loops.

| Failure | What we found |
|---|---|
| `live_totals_do_not_grow_the_wal` | It failed in both fully starved runs, at 217 and 224 MiB. The node holds new reads back for 8 ms for each MiB of WAL, so the test's 150 MiB presumes reads of under 1.2 s. Slower reads would explain those sizes, within what the manual allows. We did not time them, and left the test as it is |
| The two other tests of the WAL's size | Both passed both starved runs. The one with overlapping queries makes the same presumption |
| `while_a_damaged_file_is_set_aside…` | It passed 29 runs, most of them starved. Not traced |
| Idle frames that grew 21% | They grew from about 63 bytes to between 64 and 67 in twelve runs. In the simulator no kind of frame grows by more than a byte in 16 replacements. We saw bursts the size of full probes up to 25 s after the last busy moment. The check starts to count after 10 s, and those would explain the figure |
| The benchmark's resets in the blackout | The driver keeps its pool of connections across a node's restart, and excuses only requests that span one. So each connection that a power cut left open fails one later request. That is from reading the code, since staging it needs separate machines |
| A run of 50 joiners that was stopped | We found no record of it beyond the mention, and did not run it again |
