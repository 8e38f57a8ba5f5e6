# A key is acknowledged twice by a node that went back to an old image

**Found by** an independent test, run by a model.

**How it shows.** A cut-off node acknowledged a keyed write that returned a random value, and booted from an earlier image. Some seconds later the retry got 200 with another value.

**Cause.** A boot's doubt ended at the next seal. That proves that no member has the write, and not that no client was answered. A lone node had no doubt at all.

**Fix.** A node refuses for good any unknown UUIDv7 from before its machine booted. So a write whose first try never arrived, because the machine was rebooting, now needs a new key. Bare keys still run after the seal, since they would otherwise be refused for a day after each boot.

**Tests.** `retries::ways::a_key_that_went_with_the_disk_does_not_run_again_on_an_old_image` and `a_key_from_before_a_boot_is_refused_for_good_even_by_a_lone_node`.
