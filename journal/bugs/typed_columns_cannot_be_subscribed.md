# A query on a time, a UUID or a boolean could not be subscribed to

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** It was refused with "no such function".

**Cause.** A subscription's connection lacked the functions that convert values: see [that
account](subscription_lacks_conversion_functions.md). With them installed, a converted parameter was still no constant to the
planner, so `WHERE id = :id` pinned no rows.

**Fix.** The planner works out the converted value, and pins rows by it.

**Test.** `a_value_that_is_converted_for_its_column_still_pins_rows` in `crates/live/tests/live/costs.rs`.
