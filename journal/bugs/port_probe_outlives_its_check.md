# A stand-in fleet's check of a port could keep its node from listening

**Found by** running the project's own tests many times side by side.

**How it showed.** Once, a node of a new fleet ended with "Address already in use". Unrelated programs used ports of the same range at the
time, so the cause below is not proven to be the cause of that failure.

**Cause.** A fleet checks a port by listening on it for a moment. A process that another thread forks in that moment has a copy of the socket,
which listens until that process starts its program.

**Fix.** The check shuts its socket down, which ends every copy's listening.

**Test.** `a_released_port_is_free_though_a_copy_of_its_socket_is_open` in `testing/fleet/src/ports.rs`.
