# A lost region's DNS names kept healthy neighbours apart

**Found by** an independent test of 0.4.0, run by a model.

**How it showed.** All nodes advertised DNS names. A region of 90 went away with its name servers, and one of three healthy nodes restarted. Writes took 25 s to cross between the three, and a strict write got 504.

**Cause.** All lookups waited in one queue for 32 threads. Each name of the lost region held a thread for the resolver's whole timeout, once for each lane, and then joined the queue again.

**Fix.** The queue is gone. Each name that is being looked up has one thread, whose answer all who ask share.

Reading found two more faults of this kind, which are fixed too:

- Seeds were looked up one after another, so each silent one held up the rest for 5 s.
- A name's other addresses were tried only if the first refused the connection. They are now also tried after a failed handshake.

**Considered.**

- Remembering each name's last address. A node that has just started remembers nothing, and that is the case which showed.
- A resolver that needs no threads. It would not follow the system's `nsswitch.conf`.

**Cost.** A node has one sleeping thread for each silent name that it is dialling, where it had at most 32.

**Tests.** `names_that_get_no_answer_hold_up_no_other_and_are_asked_once` and `a_names_next_address_is_tried_after_a_failed_handshake` in `crates/net/src/names.rs`. The first fails with a pool of 32 threads put back, and the second if dialling stops at the first handshake. The change to seeds has no test of its own.
