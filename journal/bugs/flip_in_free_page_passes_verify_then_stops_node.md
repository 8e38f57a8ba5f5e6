# A flip in a free page passed the scrub, and then stopped the node

**Found by** an independent test, run by a model. It also noted that no scrub read the log or the patches.

**How it showed.** One bit flipped in an unused page. The node warned of nothing, and at its next start gave up the whole file.

**Cause.** The scrub skipped free pages, but the seal that a start checks covers them.

**Fix.** A wrong free page is now blanked, in the way that [an index is mended](flip_in_index_is_not_rebuilt.md). The scrub checks free pages, the log and the patches. If either of the last two is damaged, the node syncs its tables, so that no recovery will need the damaged part.

**Tests.** `a_flip_in_a_free_page_is_found_and_costs_nothing` and `flips_in_the_log_and_the_patches_are_found_before_they_are_needed`.

**Cost.** Reading the log and the patches takes at most half a percent of one thread's time.
