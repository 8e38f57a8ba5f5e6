# While stamps are ahead, a replaced disk refuses every fresh key

**Found by** an independent test, run by a model.

**How it shows.** A cut-off node wrote with a clock that was an hour fast. After the heal another node's disk was replaced, and it refused fresh UUIDv7s for that hour.

**Cause.** The start of a node's memory is a stamp, and was compared with a key's time of day.

**A fix that was undone.** We let that stamp count only up to the time of day at which the node started. An independent test, run by a model, then ran a key while all clocks were 30 s fast, set them right, and replaced the disk. The key ran again. The stamp is the only proof of how late an earlier key can be, and a refusal is the lesser harm. A node that boots while stamps are ahead refuses likewise.

**What could work.** The two cases differ in whether the peers' own time of day was ever ahead. Each could keep the latest that it has confirmed, and tell a new disk, which would then use the stamp only if some voter cannot say. That needs a new field in the readings of clocks, and has not been built.

**Tests.** `known_issue_a_new_disk_refuses_fresh_keys_while_the_fleets_stamps_are_ahead` shows the refusal. `a_key_from_before_a_starts_stamp_does_not_run_though_the_clock_was_set_back` guards against that fix.
