# A mistake in the settings printed the fleet's secret

**Found by** an independent test that followed other tests' leads, run by a model.

**How it showed.** An unquoted or misspelt `secret` stopped the node with an error that quoted the whole line. A service unit repeated it in
the journal at each restart.

**Cause.** The TOML parser's error was passed on as it was.

**Fix.** The error gives the line's number, the setting's name and what was expected, and never a value.

**Test.** `no_mistake_in_the_file_prints_the_secret` in `node/src/config.rs`.
