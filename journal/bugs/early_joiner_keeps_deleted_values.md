# A node that joined early had deleted values in its file

**Found by** restoring a test that had been eased.

**How it showed.** A node joined before the fleet's first seal. Its `data.db` had the values of 200 rows that were deleted before it came.

**Cause.** It replayed the whole log, and SQLite leaves deleted values in the unused parts of pages. After the first seal a joiner takes a snapshot, in which those parts are blank.

**Fix.** Once a fleet has written a row, its nodes tell an empty node that their logs do not reach back that far. So it takes a snapshot. No message is new.

**Cost.** Such a join waits up to a second for other peers' answers. A fleet that has written no row forms as before.

**Its log had them too.** Every snapshot brought the last 4 MiB of log along, and could be [a minute old](second_joiner_gets_deleted_values.md). A joiner's image now has no log. Members' images keep theirs, since a member serves lagging peers from it, and a rebuilt node judges its stranded writes by it.
A donor of 0.5.0 still sends its log, which the joiner drops. The price is that a joiner's change feed begins at its snapshot.

That price was too high in a fleet that had no rows yet. A node that was later rebuilt from such a joiner found the founder's first transactions missing, could not tell that they had no rows, and so refused to replay stranded inserts without force. A test of replays failed one run in six for it, whenever the founder sealed before the others joined. So an image of a fleet without rows has the log again, as `a_joiner_gets_the_log_of_a_fleet_that_has_had_no_rows` shows.

**So had its donor's replies.** We had assumed that an image held only live rows. A search of every byte of the joiner's directory found 300 of 300 deleted values that keyed writes had returned. The joiner deleted its donor's saved replies, but left their pages as they were. Deleting them there with `secure_delete` failed, since the zeros wait in the WAL. So the donor makes a joiner's image from a fork without them. A donor of 0.5.0 does not.

**What a joiner must get.** A tombstone has its key, and a row's versions keep an update that a later insert hides. The conflict rule needs both until they are pruned.

**Tests.** `a_node_that_joins_just_after_a_delete_has_the_values_in_none_of_its_files` and the three after it, and `a_node_that_joins_after_a_write_and_before_the_first_seal_takes_a_snapshot` in the simulator. `backups_and_joiners_get_no_deleted_or_overwritten_values` waits for no seal.

## It came back, at the first seal

One of twenty joiners once had 886,640 remnants. The server guessed from a pull that its asker was empty, and could do so only before the first seal. After it, the joiner was to see the seal in a summary and not pull at all. A seal that fell between a summary and its pull passed both guards. The failed run fits that: its first seal came just as the first node joined. Its output lacked that node's log, so the simulator is the proof.

The guess had a second hole. A joiner that first met a member with no rows replayed the founding from it, and then no longer looked empty.

Now the asker says it. Until it has installed an image or started, a node that came empty marks its pulls, and no node that has rows answers them. `joiners.rs` in the simulator stages both cases. Such a joiner merges its image, which no joiner had done before. That failed on real nodes at first, since the image's header said that it had no write-ahead log.

## And after a restart

That mark came from a flag in memory. A joiner that restarted between a partial replay and its image counted as having come with data, and replayed the rest. The flag also went with the first image, though that may have no rows.

Saving the flag would need a new file, synced before the first replay. But the disk already says it: a node is *bare* if its member has never started, and it has never held a row. The flag is gone.

That is right only if a bare node gets its first row from a snapshot and in no other way. A peer of 0.5.0 ignores the mark, and a push may stray. So the inbox, which every peer's transaction passes, drops those with rows while the node is bare, and a snapshot follows. Holding them there was the other choice, but nothing would then pull again if the donor died.

A bare node also asks for its admission at once, as an empty one does, since its image must follow that. So a copy of a directory that never had a row now joins as an empty one.

**Tests.** `a_joiner_that_restarts_after_a_partial_replay_still_takes_a_snapshot` in the simulator, and `a_joiner_drops_rows_until_a_snapshot_has_brought_the_first`. We first tried to stage the push in the simulator, and that test passed without the fix, since a starting node declines pushes.
