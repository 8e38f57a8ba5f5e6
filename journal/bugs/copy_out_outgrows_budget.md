# `COPY TO` of a long row took a node past its budget

**Found by** an independent test of the clients, run by a model.

**How it showed.** 60 exports of a table with one row of 6 MiB took a node with a budget of 256 MiB to 478 MiB, and 384 of 912 small reads were refused. Clients that read on took it to 340 MiB.

**Cause.** Each session made three copies of the row with no reservation, and kept one until its client had read it. A binary `FETCH` copied its rows with no reservation too.

**Fix.** A long row is escaped a piece at a time, straight from the result: once to learn its length, and once to send it. It is still one message. The same two runs peak at 59 and 62 MiB, with no read refused.

A binary `FETCH` reserves room for each long row, and checks the mapped bytes that it has read. If it fails, the cursor keeps its place. 60 of them at once on that row peak at 97 MiB, where they took 201, and 52 get `53000`.

**Cost.** A long row is escaped twice. A binary `FETCH` of a long row can be refused, as its `SELECT` can.

**Test.** `exports_that_stall_in_a_long_row_stay_within_the_budget` and `a_binary_fetch_of_a_long_row_needs_room_and_loses_no_row_if_it_is_refused` in `crates/meshrow/tests/node/unread.rs`. Both fail without the fix. `a_long_row_is_exported_as_one_message_in_every_format` passes before and after.
