# Proxies could not read a restored `data.db`

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A node that began from a backup had `data.db` and its companions at mode 0600.

**Cause.** A backup is private, and `restore` copied its mode along with its bytes.

**Fix.** `restore` copies the bytes into a new file.

**Test.** `restores::a_restored_file_has_the_mode_of_any_other_nodes`. It fails on the release before.
