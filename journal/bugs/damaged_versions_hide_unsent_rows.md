# One bad page of versions hid a cut-off node's unsent rows

**Found by** an independent test, run by a model.

**How it showed.** A cut-off node took 20 orders, and wrote until its log was cut. One page of its versions was zeroed. After the rebuild the orders were in no table and no list, though their own pages were sound.

**Cause.** The salvage found unsent rows only by their versions.

**Fix.** If the versions cannot all be read, it also compares each row with the fleet's. Where the damaged file held every change that the fleet has made to a row, a difference must be an unsent write. Each is listed by itself, and only `--force` replays them.

A row that the fleet has changed too is left out, since the file's value may just be old. So is everything if the file's fleet state is lost as well, or the fleet has pruned changes that it lacked. Those rows stay in `set-aside/`, as the status says.

**Test.** `unsent_writes_whose_own_versions_are_damaged_are_stranded_by_how_their_rows_differ` in `crates/meshrow/tests/node/outside/losses.rs`.
