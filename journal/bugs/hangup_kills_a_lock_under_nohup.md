# A hangup killed a lock's command under `nohup`

**Found by** an independent test, run by a model, on real processes.

**How it showed.** The job died halfway, with status 129.

**Cause.** SIGHUP was caught though it had been ignored, which also reset it for the command.

**Fix.** A signal that is ignored at the start is left alone, by `lease run` and the guard too.

**Test.** `commands::locks::a_signal_that_was_ignored_at_the_start_stays_ignored`.
