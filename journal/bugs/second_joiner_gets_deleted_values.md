# A second joiner got deleted values from the first one's image

**Found by** an independent test of [the fix for early joiners](early_joiner_keeps_deleted_values.md), run by a model.

**How it showed.** A node joined, rows were deleted and pruned, and another node joined. Its `data.db` had the deleted values in free space. No query shows them. 0.4.0 is clean in this case.

**Cause.** The first joiner now takes a snapshot, and its image is used again for a minute.

**Fix.** An image from before the first seal takes no new joiners once it is idle, and its node holds a seal and later writes. That goes for the donor, and for a joiner that would pass the image on. The next joiner gets a new one, as it did in 0.4.0.

**Not chosen.** Retiring every image at the next write would end the sharing of images in a busy fleet, on which many joins at once rely. So a later image can still be a minute old.

**Test.** `a_later_joiner_gets_no_deleted_values_from_the_image_of_an_early_one`.
