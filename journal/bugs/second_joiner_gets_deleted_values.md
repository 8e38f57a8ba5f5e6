# A second joiner got deleted values from the first one's image

**Found by** an independent test of [the fix for early joiners](early_joiner_keeps_deleted_values.md), run by a model.

**How it showed.** A node joined, rows were deleted and pruned, and another node joined. Its `data.db` had the deleted values in free space. No query shows them. 0.4.0 is clean in this case.

**Cause.** The first joiner now takes a snapshot, and its image is used again for a minute.

**Fix.** An image takes no new joiners once it is idle, and its node holds later writes and a seal beyond it. That goes for the donor, and for a joiner that would pass the image on. The next joiner gets a new one.

**Failed attempt.** We first retired only images from before the first seal. The test then failed whenever a seal came before the first joiner.

**Not chosen.** Retiring every image at the next write would end the sharing of images in a busy fleet, on which many joins at once rely. So a joiner can still get an image that others are fetching, or that no seal has passed.

**Test.** `a_later_joiner_gets_no_deleted_values_from_the_image_of_an_early_one`.
