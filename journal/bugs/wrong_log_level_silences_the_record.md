# A wrong log level silenced the log

**Found by** an independent test, run by a model.

**How it showed.** With `MESHROW_LOG=warning`, or an empty one, a node logged nothing.

**Cause.** The parser takes an unknown word for a target's name.

**Fix.** A lone word must be a level or one of Meshrow's targets. An empty variable means the default.

**Test.** `no_wrong_log_level_silences_the_log`.
