# A node stays with a donor whose link is thin

**Found by** an independent test, run by a model.

**How it shows.** A donor's link fell to 2 Mbit/s, and after 75 s its receiver had a fifth of the snapshot, beside two idle donors. Had the donor died, it would have matched in 10 s. A joiner that began with such a donor needed 12 minutes for 11 MB.

**Cause.** `transfer/fetch.rs` leaves a source only if it is silent or packs slowly. Nothing measures its rate.

**This is open.** No fix has been tried. The receiver must first learn whether the thin link is its own, by trying a second donor.

**Test.** `known_issue_a_node_stays_with_a_donor_whose_link_is_thin_or_becomes_so` shows both cases.
