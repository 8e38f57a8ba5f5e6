# While stamps are ahead, a replaced disk refuses every fresh key

**Found by** an independent test, run by a model.

**How it shows.** A cut-off node wrote with a clock that was an hour fast. After the heal another node's disk was replaced, and it refused fresh UUIDv7s for that hour.

**Cause.** The start of a node's memory is a stamp, and was compared with a key's time of day.

**Fix.** That stamp counts only up to a second after the time of day at which the node started or last lost keys. The time is worked out at each use from the steady clock, so it is right once peers have corrected a new disk's clock. Saving the time of day at the start would not do, since that clock may then be slow.

**Still open.** An independent test, run by a model, then found that this fix lets a key run twice. It ran while the clocks were 30 s fast, they were set right, and the disk was replaced. `judge` caps the doubt at the time of day of the start. That has no test.

**Tests.** `retries::clocks::a_new_disk_takes_fresh_keys_and_no_old_one_while_the_fleets_stamps_are_ahead` and `stamps_that_are_ahead_keep_no_fresh_key_from_running`.
