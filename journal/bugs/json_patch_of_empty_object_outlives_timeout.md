# `json_patch` of an empty object outlasted its time limit

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** `json_patch('{}', …)` with 300,000 members was begun, and kept its core long after the client had its
`timeout`.

**Cause.** The bound multiplied the two lengths. But SQLite seeks each member among those that it has added already, so the patch
alone takes quadratic time.

**Fix.** A member's search counts the earlier members of its object too: see [the other half of the
change](json_patch_of_large_documents_is_refused.md). A patch that repeats one label many times, each with a wide object, is still
counted too low.

**Test.** `a_call_that_could_take_hours_is_not_begun_and_long_values_still_meet_short_ones` in
`crates/meshrow/tests/node/stalls.rs`.
