# A node stays with a donor whose link is thin

**Found by** an independent test, run by a model.

**How it shows.** A donor's link fell to 2 Mbit/s, and after 75 s its receiver had a fifth of the snapshot, beside two idle donors. Had the donor died, it would have matched in 10 s. A joiner that began with such a donor needed 12 minutes for 11 MB.

**Cause.** `transfer/fetch.rs` left a source only if it was silent or packed slowly. Nothing measured its rate.

**Fix.** The receiver [compares its source with a rival](../slow-sources.md), by a sample. On real kernel queues the node now matches in 9 s, and the joiner is ready within a minute.

**Test.** `a_node_leaves_a_donor_whose_link_is_thin_or_becomes_so`, and `a_node_stays_and_samples_little_if_its_own_link_is_thin_or_all_donors_are`.
