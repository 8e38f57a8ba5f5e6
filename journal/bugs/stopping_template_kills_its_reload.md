# Stopping `meshrow template` killed its reload

**Found by** an independent test of the commands, run by a model.

**How it showed.** A reload died halfway, with the daemon that it had just started. And with `--command-timeout 0`, no command ran.

**Cause.** The guard killed any command with a deadline once its subcommand was gone, which suits only a lock. A limit of 0 had passed at the start.

**Fix.** A reload goes on until its deadline, and 0 means no limit.

**Test.** `commands::renderings::a_reload_outlasts_its_template_…`.
