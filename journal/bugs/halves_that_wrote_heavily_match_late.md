# Two sides that both wrote heavily can take over 30 s to match

**Found by** [timing catch-ups](../catch-up-timelines.md).

**How it shows.** With 4M rows and 65M changes, nodes of two cores took 20 to 37 s. Starved ones took [up to 77 s](../figures-of-0.4.0.md#the-bad-hour) after a smaller split.

**Profile.** Each side spends 8 CPU-seconds reading its changes out, 6.5 judging the other's, and 13 writing them. No step of that is over 17%, and little of the time is waiting.

**Open.** The merge [no longer gives way to reads](catching_up_gave_way_to_reads.md), and [no longer slows other nodes' clients](peers_that_await_a_snapshot_slow_clients.md). It also takes [nearly a quarter less CPU](../queue-and-merge.md). We have not timed the full size since. The rest needs a cheaper merge.

**Test.** `known_issue_that_starved_halves_which_both_wrote_for_hours_take_over_30_s_to_match`, in simulated time.
