# The undo of an update deleted an edited row

**Found by** an independent test of undo, run by a model.

**How it showed.** A row's insert was undone, and the row stayed for an update. A client edited it. The undo of that update then deleted the row, and listed nothing.

**Cause.** The specification spared an undone insert only for edits from before its own undo.

**Fix.** Each undone transaction that kept the row there extends that time to its own undo. Every plan is also [checked for lost values](../undo-keeps-what-stands.md).

**Test.** `the_undo_of_an_update_keeps_a_later_edit_of_a_row_whose_insert_is_undone` in `crates/meshrow/tests/node/history/keeping.rs`, and the random histories in `crates/history/tests/undo`.
