# One bad page of versions hid a cut-off node's unsent rows

**Found by** an independent test, run by a model.

**How it showed.** A cut-off node took 20 orders, and wrote until its log was cut. One page of its versions was zeroed. After the rebuild the orders were in no table and no list, though their own pages were sound.

**Cause.** The salvage found unsent rows only by their versions.

**Fix.** If the versions cannot all be read, it also compares each row with the fleet's. Where the damaged file held every change that the fleet has made to a cell, a difference must be an unsent write. Each is listed by itself, and only `--force` replays them.

At first it left out every row that the fleet had changed too. That lost an unsent update of another column, and an unsent delete. It now leaves out only the cells that the fleet has written.

**What remains.** Say that the file has `x` in a cell, and the fleet has since written `y` there. Either the cell was `x` before the cut, or it was something else and an unsent write made it `x`. Only the lost versions and the lost log differ between the two, since the fleet's write has replaced the old value. A replay would be right in one, and would undo a confirmed write in the other. Listing all such cells would list every write that the node missed. If the fleet's write is the later one, the unsent one would have lost anyway.

The same holds for a row that the fleet has inserted or deleted. Nothing is listed if the file's fleet state is lost as well, or the fleet has pruned changes that it lacked. Those rows stay in `set-aside/`, as the status says. `known_issue_an_unsent_write_with_damaged_versions_is_not_listed_if_the_fleet_wrote_its_cell` shows it.

**Tests.** `unsent_writes_whose_own_versions_are_damaged_are_stranded_by_how_their_rows_differ` and the one after it, in `crates/meshrow/tests/node/outside/losses.rs`.
