# A node with a replaced disk lacks a write that its old disk showed

Open. Found by a model's comparison of the manual with the project's requirements, and staged on real processes by an independent test of the operator's tools, run by a model.

**How it shows.** Two of five nodes are cut off, and one of them shows the other's write. Both go down, and the first returns with an empty disk. It joins, and answers without that write.
A client that keeps reading at that address sees a read go backwards. The write is not lost, and arrives when its origin returns.

**Cause.** A new member waits for a majority of the voters and for its own region. Nothing that it can reach knows what its old disk showed.

**Why it is open.** Only two rules would close it. A newcomer could wait for every member, and then one dead node among 900 would stop every join. Or a node could show a write only once a majority
holds it, and then reads would wait on distant regions. The requirements rule out both. A client that passes its last token as `after` never sees the read go backwards.

**Test.** `known_issue_that_a_replaced_disk_lacks_a_write_whose_other_holders_are_cut_off` in `crates/meshrow/tests/node/far_joins.rs` is expected to fail.
