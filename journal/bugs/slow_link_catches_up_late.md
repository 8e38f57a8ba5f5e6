# A node caught up late over a very thin link

**Found by** an independent test, run by a model.

**How it showed.** A node missed 750 rows of 4 KB, and returned over a link of 2 Mbit/s, which carries them in 12 s. It took 32 to 40 s in 8
of 8 runs, and received 7 to 9 MB. One later run took 56 s, but that was no regression. With a cut of only 2 s, the second release took 60 s and its successor 73.

**Causes.** There were three.

- A cut of under 4 s breaks no connection, so all that was pushed meanwhile came afterwards, up to four times over: by two planes, directly and by a detour.
- Answers to pulls waited behind that. Each pull was given up after 0.8 s and repeated in full.
- The audit saw that rows differed, and had a peer show it the very rows that it was pulling.

**Fix.** A link to another region that does not answer, or answers over 250 ms late, gets only 16 KiB of pushes a second, and at most 128 KiB is sent
again. After two silences in a row a pull asks for 16 KiB. The audit rests while its node catches up. The case now takes 15 to 20 s in 6 of 6 runs, and the node receives 3.1 to 4.4 MB.

**Failed attempts.** Small pulls after a single silence made a large migration a third slower at 20% loss. And one very late answer made the
asker wait 12 s for the next, so that patience now ends at 4 s.

**Cost.** At first this [stopped writes on links that work one way](one_way_link_loses_pushes.md). A stall of a link under heavy load leaves more to repair.

**Tests.** `little_is_pushed_towards_a_region_that_has_fallen_silent` and `a_pull_whose_answer_is_stuck_in_a_queue_is_not_repeated_in_full` in
`testing/sim/tests/sim/relays.rs`, and `a_running_node_that_was_cut_off_gets_what_it_missed_by_one_way_only` in `crates/meshrow/tests/node/jams.rs`.
