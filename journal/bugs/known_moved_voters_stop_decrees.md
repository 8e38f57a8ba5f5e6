# Moved voters stopped decrees while a member was down

**Found by** an independent test that staged public bug reports about similar systems, run by a model.

**How it showed.** With one of five nodes down, the other four were restarted in turn at new addresses. From the second restart on, schema
changes got `no_majority`.

**Cause.** A voter at a new address counted as a possible clone until the next seal, and the absent member held every seal back.

**State.** That test passes since [the rules for cloned disks](cloned_voter_forks_schema.md) changed, both for restarted processes and after
boots. Nobody has traced why, and the project has no test of its own for this case yet.
