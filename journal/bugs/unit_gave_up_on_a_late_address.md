# The systemd unit gave up on a node whose address came late

**Found by** an independent test, run by a model.

**Cause.** A node that cannot bind exits at once. The unit restarted it each second, and systemd refuses a sixth start within 10 s.

**Fix.** The unit has no start limit. Waiting inside the node would have covered the address, and not a late disk, secret or certificate.

**Test.** `unit::the_unit_never_gives_up_on_a_start_and_takes_the_last_nodes_stop_for_clean` reads the unit. No test runs it under systemd.
