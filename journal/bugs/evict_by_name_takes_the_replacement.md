# Evicting by name took a retired machine's replacement

**Found by** an independent test, run by a model.

**How it showed.** A stolen machine was retired, and replaced under its name. `meshrow member evict NAME` then evicted the running replacement, and left the stolen key unrevoked.

**Cause.** The command looked among retired members only if no member had the name.

**Fix.** It refuses a name that a retired machine shares with another machine, and lists the ids. A machine that is evicted already does not count.

**Limit.** The fleet has no names of members that it retired before format 5.

**Test.** `eviction::a_name_that_has_passed_from_a_retired_machine_to_its_replacement_evicts_neither`.
