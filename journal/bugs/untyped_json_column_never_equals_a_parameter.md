# A column with no type never equalled a string of digits

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** On the PostgreSQL port, `port = $1` missed the row that showed 80, and `DELETE … WHERE port <> $1` deleted it.

**Cause.** The parameter stayed text, and to SQLite no number equals a text.

**Fix.** Beside such a column, a string is read as a number where it meets one. The comparison is written so that an index still serves it.

**Cost.** A comparison of rows, such as `(port, id) > ($1, $2)`, uses no index on such a column.

**Test.** `exact::a_string_takes_the_type_of_each_value_…`, in the PostgreSQL suite.
