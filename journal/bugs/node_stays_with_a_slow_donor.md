# A node stays with a donor whose link is thin

**Found by** an independent test, run by a model.

**How it shows.** A donor's link fell to 2 Mbit/s, and after 75 s its receiver had a fifth of the snapshot, beside two idle donors. Had the donor died, it would have matched in 10 s. A joiner that began with such a donor needed 12 minutes for 11 MB.

**Cause.** `transfer/fetch.rs` left a source only if it was silent or packed slowly. Nothing measured its rate.

**Fix.** The receiver [compares its source with a rival](../slow-sources.md), by a sample. On real kernel queues the node now matches in 9 s, and the joiner is ready within a minute.

**Test.** `a_node_leaves_a_donor_whose_link_is_thin_or_becomes_so`, and `a_node_stays_and_samples_little_if_its_own_link_is_thin_or_all_donors_are`.

**The first fix was not whole.** An independent test, run by a model, healed a cut towards one peer first. A member's rivals were only the donors of the search's first 50 ms, so it had none. It now adds members that the image names, up to eight in all. No summary vouches for those, so it takes their image only if that holds all that the first did. The tests are `a_node_that_knew_of_one_donor_leaves_it_for_a_quicker_member` and `a_node_keeps_its_download_if_the_quicker_members_lack_part_of_it`.
