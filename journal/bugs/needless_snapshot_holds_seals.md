# A snapshot that is no longer needed still holds seals back

**Found by** a review of the code, by a model.

**How it shows.** A node applies no seal while a snapshot travels. If pulls brought all that a slow snapshot held, the node still fetched the rest, for minutes.

**Cause.** Only the install looked whether the image had anything new.

**Fix.** The receiver looks each second, and ends the transfer.

**Test.** `a_download_ends_once_pulls_have_brought_all_of_it`.
