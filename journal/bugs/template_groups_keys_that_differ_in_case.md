# A template grouped keys that differ in case

**Found by** an independent test, run by a model, on real processes.

**How it showed.** `groupby` gave one customer's servers to another.

**Cause.** MiniJinja's `groupby` ignores case by default, as do `unique`, `sort`, `dictsort`, `min` and `max`.

**Fix.** All six heed case unless they are told not to.

**Test.** `commands::renderings::filters_tell_keys_apart_by_case_unless_they_are_told_not_to`.
