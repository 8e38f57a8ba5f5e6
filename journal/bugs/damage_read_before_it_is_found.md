# Damage can be read before the node has found it

Found by a model's comparison of the manual with the project's requirements, and staged on real processes. The rescue by `import` is fixed, and the rest is open for the reasons below.

| How it shows | Cause | Why it is open |
|---|---|---|
| Another program reads a flipped value from `data.db` | Stock SQLite checks no page. The node checks each page that it reads itself, and its scrub comes every 10 s or more. | The read never passes through the node. |
| A node answers with a row that was wrong when it was written | Its checksums are right. Only the peers can tell, and the audit asks them about 4,000 rows every 2 s. | Asking them before each read would make reads wait on the network. |

**The rescue.** The file keeps one digest for all of its pages, which shows that something is wrong and not where. So `import` used to copy a flipped value. The node now saves each page's checksum in `data.db-checksums` whenever it
drops a page journal, and the journals have the hashes of the pages that changed since. `import` believes these only if they add up to the file's seal. It reads a copy in which each wrong page is a leaf with one row of `NULL`s, so SQLite goes on past it.
Zeroing such a page would have lost every row after it. A wrong inner page still costs all the rows under it.

**Tests.** `crates/meshrow/tests/node/damage/rescue.rs` has the rescue's. `known_issue_that_another_program_reads_a_flipped_value_until_the_node_finds_it` and
`known_issue_that_a_node_answers_with_a_row_that_was_wrong_when_it_was_written` are expected to fail.
