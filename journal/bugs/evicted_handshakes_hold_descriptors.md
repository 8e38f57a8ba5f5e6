# A flood of silent sockets on the peer port got a write refused

**Found by** the project's own test, which failed once in CI, and then in one of 60 runs.

**How it showed.** Just after 1,050 sockets had connected, a write got `overloaded`, for lack of descriptors.

**Cause.** The listener evicted its oldest handshake and accepted the next at once. An evicted socket closed only when its task ran, so on a busy machine they piled up.

**Fix.** The listener waits until the evicted socket has closed.

**Test.** `idle_sockets_leave_storage_its_descriptors_and_give_way_to_clients`, which shows the bug only now and then. With the fix it passed 162 runs of 162 on a loaded machine.
