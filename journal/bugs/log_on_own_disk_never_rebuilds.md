# A node with `log/` on another disk could not rebuild

**Found by** an independent test that staged public bug reports about similar systems, run by a model.

**How it showed.** With `log` as a relative link, a node whose `data.db` was damaged came back without its unsent writes. With a mount point
it never came back.

**Cause.** Setting the log aside renamed the folder itself. A mount point cannot be renamed, and a moved link leads nowhere.

**Fix.** Where the folder is not a plain one, its files are copied and synced, and only then removed. That needs room for the log beside
`data.db`.

**Test.** `restores::a_node_whose_log_is_behind_a_link_rebuilds_with_its_unsent_writes`. It fails on the release before. The mount point was
tried by hand.
