# More views passed the audit with other answers than PostgreSQL's

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** `concat_ws` of a boolean, `sign(f) / 2` and `lag(f, 1, 1) / 2` gave other values, and a subquery of several rows gave its first.

**Cause.** The audit passed those functions whatever their arguments, and gave them no type.

**Fix.** They are translated in views, so the audit sees their types and refuses those uses. A view with a subquery that may give several rows is
computed by the port, which gives `21000`.

**Test.** `exact::a_view_that_is_made_on_this_port_…`, in the PostgreSQL suite.
