# An import through a link took old rows

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `meshrow import` of a link to a killed node's `data.db` succeeded, but lacked acknowledged rows and brought back a deleted one. So did a bare copy of that file. A link to a running node's file was refused as a backup with no checksum.

**Cause.** The import looked for the WAL and the patches beside the link. It found none, and the file by itself was a whole, older commit.

**Fix.** It follows the link first. A file whose header says that a node had it open is refused if neither its WAL nor its patches are beside it. That covers copies and hard links. `--ignore-checksum` still takes what it holds.

**Test.** `restores::a_killed_nodes_file_is_imported_whole_through_a_link_and_refused_as_a_bare_copy`, which fails on 0.4.0.
