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

New seeds showed one gap in the model: it did not count a seat as lost whose successor had never started, so its operator left a booted voter waiting (1007000298, 2007000355). A second reader narrowed that to seats that were inherited, since a new seat has no votes to lose.

Seed 2007000047 was a fault of the check. An operator vouches for a voter's clone while the original runs, against the manual. The original's side of a partition then changes the voters.
The clone and one other voter are a majority of the old set, and see just what they would if the original were gone. So no node there can know of the change, and their `stale_seconds` speaks of the old voters.
The check already let a clone answer for its voter. It now also accepts the voters that such a clone knew at that moment, and excuses no other set.

Seed 3008000361 was [a fault of the system](bugs/joiner_skips_neighbour_that_just_joined.md).

## Tests that had been made milder

| Test | The first failure | Outcome |
|---|---|---|
| The outside reader's snapshot | [A voter's own seal](bugs/reader_test_did_not_always_meet_a_snapshot.md) | Fixed, and the test restored |
| A start on a full disk | [A report that was logged and not committed](bugs/kill_before_a_report_stops_reads_on_a_full_disk.md) | Fixed, and the test restored |
| A directory that moves twice | The simulator lost the staged pieces twice. The write needs 20 s on those links, so three transfers in a row cannot fit 60 s | The test stages none, one, two and four losses, and checks that each happened. It allows 30 s, and 20 more for each loss that must follow another transfer |
| An empty node writes a snapshot once | A donor offered the image of an earlier join, so a second one was merged through the WAL. That costs time only | The restart stays, since the test is of a first image. A new test stages the earlier image, and saw two installs |

## Tests that failed now and then

To starve a test, we pinned it to two cores beside 12 or 20 busy loops.

| Failure | What we found |
|---|---|
| `live_totals_do_not_grow_the_wal` | It failed in both fully starved runs, at 217 and 224 MiB. The node holds new reads back for 8 ms for each MiB of WAL, so the test's 150 MiB presumes reads of under 1.2 s. Starved, one read took 0.55 s alone in place of 0.04, and sixteen run at once. The test now times that read, and shortens it to 0.1 s if need be. With the same limit, two starved runs reached 57 and 77 MiB. A node that makes no gap for subscriptions reaches 411, starved or not. A load that sets in only after the timing can still fail it |
| The two other tests of the WAL's size | Both passed both starved runs. The one with overlapping queries makes the same presumption |
| `while_a_damaged_file_is_set_aside…` | It passed 29 runs, most of them starved. Not traced |
| `nothing_outlives_the_supervisor…` | It failed once while every suite ran at once: a node's directory was still locked when `fleet up` resumed. The test took a process for gone once its first thread was a zombie, but another thread can still be in a sync, and the lock lasts as long as that. It now waits for every thread |
| `a_region_takes_one_image…` | It failed once under load, with two installs where it expects one. The fleet had formed so slowly that its first nodes joined by a snapshot, and their donor offered that empty image to the next joiners. That costs them under a second. The test's counts presumed a fleet with no earlier image, so it and four like it now restart any node that has one. Their assertions are unchanged |
| `a_round_of_faults_breaks_no_promise` | It failed `local` once. A node was cut off and killed during its own schema change, and then refused a write that would have changed nothing. The check allowed that refusal only for other writes, but a node cannot know what a write changes before it runs. Both kinds now have the one rule |
| `a_copy_by_snapshot_helps_to_mend…` | Its copy was never marked as checked, once. That fleet too had formed by snapshots, and we did not trace how that led there. A small test fleet that forms so is now formed again |
| `a_flipped_value_in_a_snapshot_whose_changes…` | Its donor missed a seal by chance, and so [sent changes](bugs/starting_node_and_stale_peer_wait_for_each_other.md), where the test damages pages. It now waits for the last seal before it cuts the fleet. Its assertions are unchanged |
| Idle frames that grew 21% | They grew from about 63 bytes to between 64 and 67 in twelve runs. In the simulator no kind of frame grows by more than a byte in 16 replacements. We saw bursts the size of full probes up to 25 s after the last busy moment. The check starts to count after 10 s, and those would explain the figure |
| The benchmark's resets in the blackout | The driver keeps its pool of connections across a node's restart, and excuses only requests that span one. So each connection that a power cut left open fails one later request. That is from reading the code, since staging it needs separate machines |
| A run of 50 joiners that was stopped | We found no record of it beyond the mention, and did not run it again |

## A second reading of changed tests

A model that had written none of these changes read them, and planted bugs where it could.

| Change | Verdict |
|---|---|
| A clone's staleness | It is milder only where an operator vouched for a clone, and no node can do better there. A node that asks too few voters fails 10 of 120 seeds under either check. Seed 2007000047 now passes the old check too, so a scripted history took its place. That fails the old check |
| The live totals' shorter reads | Weaker: with 10,000 steps, as after a passing load, a node that makes no gap passed. The test now times the read again at its end, and repeats with longer reads if they were too short. That node then reached 413 MiB |
| 20 s for a query to stop | Weaker: a node that stopped 10 s late passed. The earlier 3 s fails a sound node under load, so the test now also allows only 3 s of CPU. A sound node took at most 0.53 s, and the late one failed |
| `stop_after_a_cut` | The last edit is stricter. It fails if six stopping peers are enough |
| `retries` with 100 MB, and its wait for the cuts | As strict. One test fails if keys are not learned, and one if a snapshot is taken to save time |
| The power cut that removes marks | As strict. The old staging is now a test that the fleet decides, which 033c57f fails |
| Waiting for every thread, starting without earlier images, and three images of one moment | As strict, by reading only. The assertions are unchanged |
| The operator vouches for an image that no proven member is left to guarantee | Milder, because the system now waits there. That is a recorded cost of a fix. The 300 seeds of the expected failure that went with it all pass |

Two planted bugs pass the scripted histories and 500 seeds of voters' troubles, under the old check of staleness as under the new:
a voter that vouches for freshness while it accepts a change of voters, and an answer that counts before its decree is known.

`a_call_that_could_take_hours…` failed under load because `@>` made all of its 2²⁹ comparisons before it refused, which took over 20 s.
A search in an array now gives up once it is an eighth of its steps ahead of an even pace. The test is unchanged.
The cost is that a search is also refused if its first elements take over 2²⁶ comparisons, though the rest would have been quick. A 32nd [refused too much](bugs/contains_refuses_a_quick_search.md).

## A third reading

Another model that had written none of these changes read them.

| Change | Verdict |
|---|---|
| `local` on fenced writes | Stricter for writes, since a refusal now needs an earlier fault. Any earlier fault will do, even a healed one. A write of nothing is a `DELETE`, so it rightly gets the same excuse. Queries get none |
| Three images of one moment | The assertions stand, but images of different moments lost their test on real processes, and now have a new one. The older two refuse to answer, and the newest confirms no strict write. That is also why the finder's script no longer stages its case. All agree 25 s after the heal, which is near the limit of 30 |
| The ledger's test of a donor's word | Stricter. It keeps the old assertion, and adds that a donor which has not written is refused |
| The operator vouches for an image with no guarantor | As narrow as the recorded cost: the disk was really rolled back, a voter's machine is gone, and no proven member answers. It takes the engine's word on who is proven |
| A replay keeps its forecast | We gave a real node no room for a snapshot, in six pairs of runs against dc4e804. It replayed 3 to 7% slower on links of 1 and 2 Mbit/s, and from 8% faster to 2% slower with a tenth of its CPU time. Busy donors were not staged |
