# Damage can be read before the node has found it

Open. Found by a model's comparison of the manual with the project's requirements, and staged on real processes. No fix was tried, for the reasons below.

| How it shows | Cause | Why it is open |
|---|---|---|
| Another program reads a flipped value from `data.db` | Stock SQLite checks no page. The node checks each page that it reads itself, and its scrub comes every 10 s or more. | The read never passes through the node. |
| `import` of a damaged file copies a flipped value | The file keeps one digest for all of its pages. That shows that something is wrong, and not where. | This is the last resort of a fleet of one with no backup, so refusing the file would lose every row. |
| A node answers with a row that was wrong when it was written | Its checksums are right. Only the peers can tell, and the audit asks them about 4,000 rows every 2 s. | Asking them before each read would make reads wait on the network. |

The audit does not mend a row of over 2 MiB, or one on which the peers do not agree enough. It warns of those.

**Tests.** `known_issue_that_another_program_reads_a_flipped_value_until_the_node_finds_it`, `known_issue_that_the_rescue_of_a_damaged_file_imports_a_flipped_value` and
`known_issue_that_a_node_answers_with_a_row_that_was_wrong_when_it_was_written` are expected to fail.
