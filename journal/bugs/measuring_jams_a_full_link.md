# A crowd of joiners jams its seeds with measurements

**Found by** a run on 900 nodes. 0.6.0 has it too.

**How it shows.** 897 empty nodes started beside three seeds, and five were ready after 300 s. Each seed sent about 12,000 small datagrams a second, and its dials timed out by the hundred.

**Cause.** A full link makes its connections stuck. Each stuck connection sent fifty soundings a second, and each of those drew a report over the same link. The joiners' needless questions filled it in the first place. And chains that were left crawling knew of no donor but the seeds. [The journal](../crowds.md) has the counts, and our wrong guesses.

**Fix.** Soundings are slower and bounded, and repeats wait for the queue. A joiner that waits long asks less. Bulk takes no limit from a trickle. A slow joiner turns to those that joined with it.

**Tests.** `stuck_connections_send_few_datagrams`, `a_thousand_connections_sound_no_more_often_than_fifty`, `reports_that_wait_in_a_queue_draw_no_repeats_and_no_probes`, `a_joiner_that_waits_long_for_its_snapshot_asks_its_seeds_little`, `a_connection_that_has_carried_only_a_trickle_gets_no_limit_from_it` and `a_starved_part_of_a_crowd_turns_to_those_that_have_joined_meanwhile`.
