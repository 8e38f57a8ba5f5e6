# `randomblob` got `too_large` while memory was only short

**Found by** a model, as it wrote the test for [stalled listeners](stalled_listeners_pin_steps.md).

**How it showed.** On a crowded heap, `randomblob(8000000)` got `too_large` and "out of memory", so a client would not try again.

**Cause.** The function did not note its refusal for the statement, and SQLite passes on only an error code.

**Fix.** It reserves memory as the node's other functions do, so the error is `overloaded`.

**Test.** `known_issue_that_thousands_of_listeners_that_stall_in_different_short_steps_fill_the_heap` accepts only that error.
