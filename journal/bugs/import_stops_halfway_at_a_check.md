# A failed `CHECK` left an import half done

**Found by** an independent reading of the code, by a model.

**How it showed.** A file whose last row failed a `CHECK` of the fleet's table left the earlier rows imported.

**Cause.** `import` checked types and keys before it wrote, but left constraints to the node.

**Fix.** It first tries each row on a private copy of the table, if that has a `CHECK`, a generated column or an index on an expression. Our first version
also copied the fleet's rows there for `--replace`. That is not needed, since no constraint may read two columns.

**Cost.** One more insert for each row of such a table, in the command.

**Test.** `importing_text::a_row_that_the_table_would_refuse_is_found_before_any_is_written`, in the node suite.
