# The benchmark piled up attempts to connect

**Found by** the project's own test of the benchmark beside greedy clients, on a loaded machine.

**How it showed.** A run of 25 seconds took over three minutes, and 215 reads failed with "Too many open files" at a limit of 20,000.

**Cause.** A request that finds no idle connection begins a new one, and takes whichever comes first. The attempt went on after its request had
been served, and tried a full node 240 times. So the limit on requests in flight did not limit the attempts. This was read from the code: the
failed run's descriptors were not listed.

**Fix.** An attempt ends a quarter of a second after its request.

**Test.** `an_attempt_ends_once_its_request_has_gone_over_another_connection` in `testing/bench/src/connect.rs`.
