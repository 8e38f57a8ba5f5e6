# A slow joiner keeps the next from joining

**Found by** an independent test, run by a model.

**How it shows.** A node fetched 60 MB from a lone founder over 2 Mbit/s. A second joiner, beside the founder, got no byte for over five minutes.

**Cause.** A donor had one image at a time, and kept it while any client fetched it. A joiner may not take an image from before its admission.

**Fix.** A donor measures its clients. If they use under a quarter of its budget, and have over 10 s to go, it sets their image aside and makes another. The second joiner is ready in 4 s.

Each image keeps the pages that have changed since it was made, so a donor sets four aside at most. A lone donor with five slow joiners, each on its own image, still keeps a sixth waiting.

**Test.** `slow_joiners_keep_no_other_from_a_lone_donor`. `known_issue_five_slow_joiners_with_an_image_each_keep_a_sixth_from_a_lone_donor` shows what is left.

**Also open.** Another such test started four slow joiners together. Two of them fetched one image from a lone founder, and a quick fifth then waited until they had finished. A donor [takes two slow clients for a sign that its own link is thin](crowd_adds_load_to_slow_donors.md), and sets no image aside. 0.6.0 waits too. We have tried no fix. A sample to the waiting node would tell the two cases apart. `known_issue_slow_joiners_that_share_an_image_keep_a_quick_one_from_a_lone_donor` shows it.
