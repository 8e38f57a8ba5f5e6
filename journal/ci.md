# CI in twelve minutes

**In short.** CI took 37 minutes, and some tests passed only by luck. Each planted bug now runs just the test that catches it, all tests run side by side, and nothing is retried. A run took about ten minutes afterwards.

## The problem

`.ci/run` took 37 minutes on 32 cores, and did everything in sequence. A review put about 13 of them on the planted bugs, each of which ran all 234 scripted histories,
and 11 on 52 test programs that ran in turn. Tests that failed now and then had also cost hours.

## What each change gained

Other work shared the machine, so CPU-seconds say more than the clock.

| Change | Before | After |
|---|---|---|
| Each planted bug names the test that catches it | About 19,000 CPU-s, by estimate | 20 CPU-s, and 350 to build |
| One nextest run for all test programs | About 11 minutes | 342 s at a load average near 150, for 2,400 CPU-s |
| Builds side by side, each in its own directory | In sequence | 555 s at that load, for 7,350 CPU-s |
| Earlier releases are kept by commit | 4,200 CPU-s in every fresh clone | Once for each machine |

| Set aside | Why |
|---|---|
| One target directory for the three releases | It would save about 1,800 CPU-s, by estimate, but they would build in turn and become the longest step |
| Tests beside the compilers | Tests on real processes have deadlines |
| `cargo test` as the README's command | CI could not afford to run that command itself |
| Shorter timers under test | The test of a hung writer waits 60 s, since the node does. It starts first, so it costs one slot of 32 and no time |

## Tests that needed luck

We ran the suite at load averages of 80 to 190, and traced what failed.

| Test | Cause | Change |
|---|---|---|
| Any that formed a fleet | The harness formed it up to four times, to spare one test a donor's old snapshot | That test drops the snapshot, and the retry is gone |
| `a_transfer_outlives_its_donor…` | The machine was too *fast*: the node was back within a second, and became ready with no snapshot. Its peers still had pushes queued for it | The donors restart first. Two tests with the same staging got that too |
| `the_file_levels_off…` | The driver stalled, and then caught up at twice its rate, which doubled the markers | Late writes wait while there are more markers than ever before. The limit is the same, but this small run no longer notices pruning that gets slower |
| `…every_kind_of_greedy_client` | A connection was reset. Probably the client needed longer to send 250 MB than the 5 s for which a full node reads a refused body | It reads the reply while it sends |
| `an_order_to_give_way…` | It waited for any outcome but two, and then asked again. Probably the first was no reply at all | It judges the first such outcome, on a new connection |
| `a_quick_query_that_loses_its_core…` | [Probably the node](quick-reads.md) | The node tries three times |
| `a_file_that_shrinks_and_grows…` | It was only slow: its readers kept each `compact` waiting | They pause once the file has grown again. It still fails without its fix |

Two tests could pass without checking anything. One now narrows a link so that a kill must land in the transfer, and the other asserts the condition under which it used to skip its power cuts.

## A failure that did not come back

Once, the test of greedy clients got a reply to a subscription that was neither 200 nor 429, and did not say which. Over 40 more runs never showed it, with smaller disks, more subscribers and fewer cores.
So we made each of the node's refusals fire at random, for about 2,500 subscriptions each:

| Made to fire at random | Replies besides 200 |
|---|---|
| No room for a temporary file, no descriptor, no memory, or the shared lane's CPU limit | Only 429 |
| A checkpoint stops long reads | **410 and 408** |

Both were faults of the node. The check of a new subscription's statement could be stopped, and nothing ran it again. And a subscription asked twice whether it must stop, so one that was stopped just before the gap ended
seemed to have run out of time. Each is fixed, with a test. That one of them caused the failure is an inference.

The test now prints the reply. It also accepts the documented refusal of a read that held back too many writes from every long read, and no longer from the endless sort alone. In return, some subscription must succeed.

The test of the lag alert failed once in CI, and in 1 of 20 more runs. There the node measured 0.6 s on a link of 1.2 s, for as long as we watched. We infer that a round trip spanned the sudden change of the delay, and set the clocks
half of it apart. That was [a bug](bugs/lopsided_round_trip_moves_the_clock.md).

CI's two suites used to run side by side, which made 64 tests on 32 cores. They now take turns.

## Looking for races before they strike

We read the tests on real processes, and then ran 232 of those that use fleets three times, with delays from a preloaded library that wraps `fsync`, `fdatasync` and `send`. Delays cost no CPU, so 44 tests at once took four cores.

| Delay | Tests that failed |
|---|---|
| The test pauses for 2.5 s before a quarter of its steps | 2, of which one only missed a narrow window ten times |
| 6% of the nodes' syncs take up to 1.2 s | 1 |
| Nodes join 6 to 18 s late, and each of the founder's syncs takes 250 ms | 1, and a first draft of a fix |

| Test | Race | Shown by | Change |
|---|---|---|---|
| `…upgraded_by_moving_each_node…` | **The node.** Health waited for the seat, and then asked whether the node was ready. One that became ready in between passed without its seat | 1 of 31 runs with slow syncs; the cause is inferred | Health asks before the wait too |
| The same | **The node.** A voter's chore that lost to the handover was proposed again, and seated the old member. The next move then left no majority | 2 of those runs. Polling the voters showed the old member's return in 16 of 30 more | Before format 4, a new member is healthy only after 10 s, and those 30 passed. This is a margin and no proof: the earlier release proposes that chore too, so we cannot stop it |
| `any_node_lists_the_fleets_transactions…` | **The node.** After the first seal, `history --node` took the other nodes' closed origins for gaps | Pauses | It asks the others which origins were theirs |
| `old_values_leave_the_disk…` | The node that was asked to undo a write did not hold it yet | A slow founder | It waits for the token |
| `verify_names_a_node_that_differs_or…` | The audit mends the row 1 to 3 s after the start | A pause of 4 s, 2 of 2 | The node is cut from one peer, and so has no majority |
| Three that copy a running disk | `cp` fails at a file that has just been renamed | 7 of 2,841 copies | They copy only the log and the tables |
| Four that restart a node on the same port | Another test could take the port meanwhile | Reading | Each test's nodes have a loopback address of their own |
| `members_that_leave_one_after…`, and two of discards | They slept for the reports after a retirement, or did not wait at all | Reading | They wait for the reports |
| Any with over three nodes | The harness waited for only three voters | Reading | It waits for every seat |

The same wait for reports made `a_node_that_goes_back_with_stranded…` fail more often beside slow disks, since the earlier release then never admitted its node. So that test is unchanged.

Next: a chore that changes the voters should lapse once they have changed, as it does during a roll call. The tests that write hundreds of megabytes have not been run with delays.

## Pinned seeds

A test that replays one seed checks another history after any change of timing. Seven planted bugs were caught only through such tests' names, by luck. We scripted each seed's history, and planted its
fix's absence as a bug. One seed, of a clone among newcomers, already passed without its fix. So does its script, because newcomers bring the clone its retirement. `an_image_among_many_newcomers…` has no retirement, and fails without `lacks_members`: the image then answers for 7 s on average.

A sweep that must reach rare paths now goes on until it has, for up to 1,000 more seeds. Before, a change of timing could leave one unreached.

## The checker's planted bugs

They were three patches against commits 414 to 840 back, which nothing ran.

| Option | Verdict |
|---|---|
| Keep recorded histories, and judge them again | Exact, but it tests neither the clients nor the faults |
| Build the three old commits | Three more builds, and today's checker would have to drive old nodes |
| **Plant them in today's source, like the protocol's** | One more build, and about 700 CPU-s for 28 fleets |

On the first run four were missed. The node had gained a second guard against two of them. The other two, and five that showed only once or twice, need rare moments.
So a bug may now have further edits, which take out the guard or slow one node, and the clients can use tokens ten times as often. A seed fixes the faults and not the timing,
so a miss goes on to further seeds. That is a search for a history, and can never hide a fault of the node. Five seeds once missed `token-without-what-was-found`, so it now takes up to 25.
