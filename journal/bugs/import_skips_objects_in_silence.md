# An import left out a view in silence

**Found by** an independent test, run by a model.

**How it showed.** The file had a view with the name of one of the fleet's tables. The import succeeded, and did not mention it. Reading showed the same for a view that the fleet defines otherwise, and for the indexes and generated columns that an existing table lacks.

**Cause.** The fleet's own objects stay as they are, and nothing reported what that left out.

**Fix.** The command prints a note for each.

**Cost.** Statements are compared by their text, so one that is only spelt otherwise gets a note too.

**Test.** `moving_data::import_names_what_it_leaves_out`, in the node suite.
