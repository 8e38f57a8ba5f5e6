# A view lost rows when the view inside it was replaced

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** An inner view was moved from a `TEXT` column to a `TIMESTAMP` one. A view on top of it compared that column with `'2027-01-01T05:00:00'`, and became empty. Booleans, the other direction and plain DDL did the same.

**Cause.** A view's constants are converted when it is created. Planning looked at it again only if a table had changed, and `schema apply` compared it only under the old types.

**Fix.** Planning converts a view again whenever anything that it reads has changed. A conversion cannot be undone, so it refuses a change that takes the type from a column beside a view's constant, unless the change makes that view again. `schema apply` does so by itself, from the file.

**Cost.** The refusal also meets a constant that its author wrote in the stored form, since nothing tells the two apart.

**Tests.** `files::a_view_follows_the_types_of_an_inner_view_that_a_file_replaces` and `files::ddl_that_replaces_an_inner_view_converts_the_outer_one_or_is_refused`, in the schema suite.
