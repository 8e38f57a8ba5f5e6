# A busy origin's writes sometimes show 2 s late on a sound link

**Found by** [the benchmark on two nodes](../real-rates.md#what-real-nodes-showed).

**How it shows.** One node writes tens of thousands of rows a second. A few seconds in, often just after a bulk edit, a peer in another region gets almost nothing for 2 s. Acknowledgements stay prompt, and nothing is lost.

```sh
meshrow bench --nodes 2 --regions 2 --rows 2M --rate 60k --write-on n0 --no-strict --read-rate 0 --duration 7 --bulk-at 1 --bulk-at 3
```

**Fixed** before any release had it. [Five rules](../false-jams.md) took a sound link for a lossy or a full one, or made that costly. A sixth let a link that had missed some batches count as losing for good.

**Tests.** `datagrams_that_are_overtaken_do_not_make_a_path_lossy`, `a_busy_stream_does_not_queue_in_its_sender_for_a_short_queue_on_the_path`, `late_answers_stop_spare_copies_unless_the_transport_finds_the_path_clear`, `a_burst_of_short_transactions_keeps_its_spare_copies_and_a_load_of_long_ones_does_not`, `a_long_gap_is_pulled_soon_once_later_pushes_have_passed_it` and `an_old_loss_does_not_last_while_only_uncounted_batches_go`.
