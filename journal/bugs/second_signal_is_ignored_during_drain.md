# A second signal was lost while clients had their time

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** A node had an unfinished request and no peer. It got SIGTERM twice, a second apart, and still went through its whole wait for peers.

**Cause.** It began to listen for the second signal only after the 5 s that clients get.

**Fix.** It listens from the first signal on. Clients keep their time, and the wait for peers then lasts a second at most.

**Cost.** A second signal takes that second longer. Without it, a wrapper that passes on a signal which the node got too would spoil every hand-over.

**Test.** `a_second_signal_counts_though_clients_still_have_their_time` fails without the fix.
