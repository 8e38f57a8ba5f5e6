# A misspelt variable was ignored

**Found by** an independent test, run by a model.

**How it showed.** With `MESHROW_STRCIT=true`, a node started and took plain writes.

**Cause.** Flags and keys are checked by their parsers. Variables are only looked up by name.

**Fix.** A command refuses a variable that is within a slip or two of one that it reads, or differs from it by a word such as `WRITES` or a unit.

**Not chosen.** Refusing every unknown `MESHROW_` variable would stop every pod beside a Kubernetes service of that name.

**Test.** `a_misspelt_variable_is_refused`, and those in `variables.rs`.
