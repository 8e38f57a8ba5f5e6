# A block on plain tables failed on a cut-off node because of a column's name

**Found by** an independent test, run by a model. A review found the case of `WITH`.

**How it showed.** With a linearizable table `hostnames`, `BEGIN; SELECT hostnames FROM apps` waited 2 s and got `57000`. Over HTTP, a counted plain write that began `WITH hostnames AS` got 503.

**Cause.** The tables that a statement reads were guessed from its words.

**Fix.** [SQLite says what it opens](../footprints.md).

**Test.** `a_cut_off_node_runs_whatever_needs_no_current_claim` in `crates/meshrow/tests/postgres/routes.rs`.
