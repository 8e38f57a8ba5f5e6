# An import dropped one of two JSON values with the same name

**Found by** an independent test, run by a model.

**How it showed.** `{"id": 1, "v": 1, "v": 2}` was imported as 2, with no note.

**Cause.** Each object was read into a map before the check for repeated columns.

**Fix.** Reading an object fails at a repeated name.

**Test.** `importing_text::an_object_with_one_name_twice_is_refused`, in the node suite.
