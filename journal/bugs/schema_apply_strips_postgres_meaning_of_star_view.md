# `schema apply` took PostgreSQL's meaning from a view with a `*`

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** A file was loaded through the PostgreSQL port, and then given to `meshrow schema apply`. That made the view again without its mark, so its
`current_date` went back to UTC and `3 * 0.1 = 0.3` turned false.

**Cause.** The port had written the `*` out, so the stored text no longer matched the file's.

**Fix.** A view that differs from the file's only by such lists stays, if both compile to the same program and names in the file's schema. Otherwise it is made again
from the file, with its mark. Keeping it in any case would have hidden a column that the file adds.

**Test.** `views::a_file_with_the_same_wildcard_keeps_a_view_and_its_meaning`, in the PostgreSQL suite.
