# Progress::passed waited for ever behind a balancer

**Found by** an independent test of the clients, run by a model.

**How it showed.** It was suspected from the code, and then staged with three nodes behind a round-robin TCP balancer.

**Cause.** The question went to a node that did not have the subscription. The client took its 404 to mean that the stream had ended, and waited for a new one.

**Fix.** It asks again on new connections until it reaches the right node, or the reader starts over. It fails if the stream still goes on after 10 s of that.

**Tests.** `live::progress_finds_its_node_behind_a_balancer`, in the node suite.
