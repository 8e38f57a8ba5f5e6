# A claim whose key is from a fast clock runs twice

**Found by** an independent test, run by a model.

**How it shows.** A claim's UUIDv7 was an hour ahead. It ran, its outcome was dropped, and the retry ran again. A dropped bare key also ran again, well within its 24 hours.

**Cause.** The leader took a key for new if it was made after the oldest kept outcome ran. That holds only if no key runs before its time, which only plain writes checked.

**Fix.** Every key waits for its time, or is refused. Each outcome also keeps its key's time, and dropping it raises a floor to just that time, so no leader's clock matters. While a bare key of the last 24 hours has been dropped, unknown bare keys are refused.

**Tests.** `no_dropped_key_is_taken_for_a_new_one_whatever_the_leaders_clocks_show` and `retries::ways::a_key_that_has_taken_one_way_is_refused_on_the_other_two`.
