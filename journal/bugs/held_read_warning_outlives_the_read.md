# The warning of a held read outlives the read

**Found by** an independent check of recorded histories, run by a model. It is open.

**How it shows.** A program holds a read of `data.db` during heavy writes, and closes it. Under light writes, status then goes on saying that a read "has been open", once for 210 s.

**Cause.** The node looks again only after 6,000 more pages have been written, and keeps the warning until then.

**Not fixed.** No fix was tried. It could also look again after some seconds.

**Test.** `known_issue_that_a_held_read_is_reported_after_it_has_ended` is expected to fail.
