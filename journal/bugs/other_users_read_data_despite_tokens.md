# Any local user could read every row, even with tokens set

**Found by** an independent test that followed other tests' leads, run by a model.

**How it showed.** Another user of the machine read a row from `data.db` and from the log.

**Cause.** The node made its directory with the default mode.

**Fix.** A directory that the node creates has mode 0750 at most. An existing one stays as it is, since proxies may depend on its mode, and
the node logs a warning. Programs that read `data.db` of a new directory need its group.

**Test.** `access::a_new_directory_is_closed_to_other_users_and_an_open_one_draws_a_warning`. It fails on the release before.
