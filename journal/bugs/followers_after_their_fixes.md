# What the fixes to followers caused or missed

**Found by** an independent test of those fixes, run by a model.

## Two followers served a row that their member refused

Each listed the member and then the other. Once the member had restarted, each took the other for the source of its rows, and so ignored the member's refusal. The reverse showed too: after a restart a follower knew no source, and refused a table because any upstream did.

A follower now keeps every upstream that its rows may have come from, in the file `sources`. It forgets the earlier ones only once it has shown something that a member sent after it changed upstreams. A cycle has no member, so it never does.
For the same reason, a refusal is ended only by a member, or by a follower that is fresher than the refusal. Otherwise the other follower would hand the wrong row straight back.

We first meant to name the member in each offer. That changes the protocol, and a member is the same before and after a choice. Staleness already proves what is needed, also beside 0.6.0.

**Tests.** `followers_that_have_turned_to_each_other_refuse_the_rows_that_their_member_does` and `a_restart_does_not_make_it_heed_an_upstream_that_gave_it_no_rows`.

## Slow or failing followers held up the others

An upstream keeps three moments, and takes none that is in use. So three slow copies kept a schema change from every other follower. One follower with a full disk held all three by its tries.

A fourth moment is now kept for followers that have lost their stream, and the next of those may replace it after 3 s. The first three still always finish. A follower whose comparison fails on its own side gives its moment back.
The fourth costs up to a 64th of the memory budget, and the pages that change while it lives. If four slow followers lose their streams, one that needs over 3 s can still wait for one of them.
Doubling those 3 s at each replacement would let it finish. But a quick follower would then wait for minutes behind a slow one, so we did not build that.

**Tests.** `slow_copies_do_not_keep_a_schema_change_from_a_follower_that_was_streaming`, and `known_issue_followers_that_have_lost_their_streams_take_the_fourth_moment_from_each_other` for what remains.

## `ADD COLUMN` stopped a follower that had 1.5 times its file's size free

Every changed table was rebuilt through a copy. A table that has only gained columns is now [altered in place again](computed_default_stops_follower.md), where that is safe. Other changes still need room for a copy.

Those used to write the table twice: to the side, and back under its new definition. Each written page takes room in the draft and again in the WAL, so a table of about 35 MB could not be changed on a disk of 200 MiB. The old table is now only renamed, and that case fits.

The first form of that stopped a follower for good if the table had a check that names it, such as `CHECK (routes.port > 0)`. An independent test, run by a model, found that. The rename must leave other tables' references alone, and SQLite then leaves the old name in the table's own checks too, and cannot parse it. So the old table's checks are emptied first. It is only read after that.

**Tests.** `a_table_is_rebuilt_though_its_checks_name_it`, `an_added_column_takes_no_room_unless_its_default_is_no_longer_a_constant`, and `known_issue_a_renamed_column_needs_more_free_disk_than_its_file_takes` for both what fits and what remains.

## A follower that was upgraded by a boot ignored `--trust-disk`

It trusted only a directory that said that it had caught up, and 0.6.0 never wrote that. The file now says the opposite. So a directory of 0.6.0 is trusted, as that release trusted it, even if it never caught up.

**Test.** `a_disk_of_the_last_release_is_trusted_after_a_boot`.

## Narrowing a delayed follower's grant cost a second delay

It closes its file to be rid of the page journal, and closing dropped the queue. The queue is now kept if it has only batches, which have nothing of the withheld table.

**Test.** `a_delayed_follower_keeps_its_queue_while_it_forgets_a_table`.

[One other fix](follower_stays_on_losing_side_of_fork.md) was narrowed, because it made a follower go backwards.
