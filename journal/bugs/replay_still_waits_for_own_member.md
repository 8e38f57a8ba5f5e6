# A replay waited for its own earlier member once the salvaged files were gone

**Found by** an independent test, run by a model.

**How it showed.** A cut-off node lost its log and its key. After the rebuild, a plain replay told the operator to start or retire that very node.

**Cause.** The [first fix](replay_waits_for_its_own_earlier_member.md) read the earlier member from `set-aside/`, which a complete salvage or the operator removes.

**Fix.** A salvage notes the member in `stranded.db`.

**Cost and limits.** None.

**Tests.** `a_replay_does_not_wait_for_its_own_earlier_member_once_the_salvaged_files_are_gone`.
