# A node whose seed was a balancer could wait for ever

**Found by** an independent test that staged public bug reports, run by a model.

**How it showed.** A balancer gave a new node's first connection to the node itself, or to another new node. It never joined.

**Cause.** The node asked its seed often enough that the connection was never idle, so the balancer never chose again.

**Fix.** The transport closes a connection after a second if the listener, known by its key, calls from another address than the one that was dialled.
The next frame dials again. That covers members who look for their fleet through a balancer, too.

We did not simply refuse a listener with the node's own key. That would have left the pair of new nodes waiting for each other.

**Cost.** One handshake a second, while a node sends to an address that is not its listener's own.

**Test.** `a_node_that_keeps_asking_gets_past_itself_and_past_a_node_that_is_of_no_help`, in the transport's `balancers` suite. It fails without the fix.
