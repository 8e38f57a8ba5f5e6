# A second joiner got deleted values from the first one's image

**Found by** an independent test of [the fix for early joiners](early_joiner_keeps_deleted_values.md), run by a model.

**How it showed.** A node joined, rows were deleted and pruned, and another node joined. Its `data.db` had the deleted values in free space. No query shows them. 0.4.0 is clean in this case.

**Cause.** The first joiner now takes a snapshot, and its image is used again for a minute.

**Fix.** A joiner takes only an image whose fleet state has its admission, and so was begun after it came. The joiner checks that itself, whoever offers the image. A donor makes one image at a time, and begins it once admissions have paused for 0.4 s. Without that pause, four nodes that started together were admitted by four decrees within 0.1 s, and took two images across a thin link. Latecomers wait there for the next, for up to 10 s, and then ask another donor.

**Failed attempts.** We first retired only images from before the first seal, and then idle ones that a seal had passed. A joiner could still get one that others were fetching.

**Not chosen.** Retiring every image at the next write would end sharing in a busy fleet. Comparing an image's age with the joiner's would need a clock that both trust.

**Cost.** A joiner cannot fetch while it waits to be admitted, and the pause adds about 0.6 s to each join. In the model of the transfer, 50 joiners that start within 1 s need at most two images, and over 5 s at most three.

**Test.** `a_later_joiner_gets_no_deleted_values_from_the_image_of_an_early_one` now waits for no seal. `fifty_joiners_share_a_few_images` and `nodes_that_join_together_share_images` count the images.
