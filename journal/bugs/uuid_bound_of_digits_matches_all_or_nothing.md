# A bound of digits on a UUID matched every row or none

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** Over HTTP, `DELETE … WHERE id >= '8'` deleted every row.

**Cause.** A `UUID` column has numeric affinity, so SQLite made a number of the bound, and numbers sort before all text. Only times had their bounds
converted.

**Fix.** The start of a UUID is put in the stored form, with a sign after it if it would look like a number. A number as a bound is an error.

**Test.** `shared_values::the_start_of_a_uuid_…`, in the schema suite.
