# A slow joiner keeps the next from joining

**Found by** an independent test, run by a model.

**How it shows.** A node fetched 60 MB from a lone founder over 2 Mbit/s. A second joiner, beside the founder, got no byte for over five minutes.

**Cause.** A donor has one image at a time, and keeps it while any client fetches it. A joiner may not take an image from before its admission.

**This is open.** No fix has been tried. A second image would need room on the donor's disk.

**Test.** `known_issue_a_slow_joiner_keeps_the_next_from_a_lone_donor`.
