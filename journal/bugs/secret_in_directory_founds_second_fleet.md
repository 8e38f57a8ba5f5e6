# A wiped node with its secret in the directory founded a second fleet

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A fleet's first node, which has no seed, got a new disk. Its operator put the file `secret` back. The node founded a
fleet of its own, passed health, and acknowledged writes that the others never got.

**Cause.** The decision to found looked at the secret in the settings, and not at the directory's file.

**Fix.** A node founds only if it has to invent its secret. It now writes that file once its ports are open, or a first start that failed on
a busy port would have kept every later one from founding. Whoever prepares the file for a fleet's first node now runs `meshrow init`.

**Test.** `process::an_empty_directory_with_a_secret_in_it_founds_no_fleet` fails on the release before.
`process::a_first_start_that_fails_leaves_the_founding_to_the_next` guards the fix's trap.
