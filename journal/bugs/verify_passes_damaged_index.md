# `verify` passed a node that it could not check

**Found by** an independent test that followed other tests' leads, run by a model.

**How it showed.** On a node with a full disk and a damaged index, `meshrow verify` said "identical".

**Cause.** The check of the structure counted as passed when it could not run, or failed for any reason but damage.

**Fix.** Such a node is named as one that could not be checked, and `verify` fails.

**Test.** `process::a_full_disk_acknowledges_nothing_keeps_reads_going_and_is_recovered_from` has a new assertion, which fails on the
release before.
