# A joining node's file read as an empty database for a moment

**Found by** an independent check of recorded histories, run by a model.

**How it showed.** A program opened `data.db` within 15 to 40 ms of a node's first start on an empty directory. It found no tables, where the manual promises the error "file is not a database". No old row showed.

**Cause.** The node created the file and its own tables, and only then hid the file from other programs.

**Fix.** The draft is hidden before it gets its name.

**Test.** `a_new_file_is_hidden_from_its_first_moment`.
