# Text in CSV output ran as a formula in a spreadsheet

**Found by** an independent test of the command line, run by a model.

**How it showed.** `meshrow query -f csv "SELECT '=1+1'"` printed `=1+1`. Whoever can write a row could so put a formula into an operator's spreadsheet.

**Cause.** The printer quoted only for CSV's own syntax.

**Fix.** Text or a column's name that begins with `=`, `+`, `-` or `@`, after any spaces, gets a `'` before it, unless it is a number. Text with
a `;` or a tab is quoted, since some spreadsheets split there.

**Cost.** That changes the value for a program that loads the file. So the command says on standard error that it has done so, and `raw-csv` prints
the text as it is. `COPY … TO` on the PostgreSQL port gives PostgreSQL's exact output, as its clients expect.

**Test.** `text_in_csv_is_no_formula_to_a_spreadsheet` in `crates/meshrow/tests/cli.rs`.

The same test noted that a joining node gets deleted values in the last 4 MiB of its donor's log. That stays: every member is trusted with every
write, it may need those transactions to serve its peers, and [the manual says so](../../docs/reference/limits.md).
