# A key that equals one of the node's markers runs twice

**Found by** an independent test, run by a model. It came with 4087b71b.

**How it showed.** A write with the key `meshrow-copy-of` ran again after its node went back to a copy of its directory.

**Cause.** A copy noted its former name under that text, among the keys. So the node seemed to have the client's key, and did not take it from the fleet's list.

**Fix.** The marker is the empty text, which no client can send. The node's other keys begin with `meshrow-stranded-` or `meshrow-regained-`. By reading, a client's key could pass for one of those too. They are in stored data, so such a key is now refused.

**Cost.** A client that used either prefix gets `bad_request`, even for a retry.

**Test.** `no_key_of_a_client_passes_for_a_marker_of_the_node`.
