# One write path for both kinds of table

## The problem

Writes to linearizable tables had their own copy of `Node::save`. Independent tests, run by models, found five duties that the copy lacked: the timeout, the cancel, the check of a removed token, the charge of a client that hangs up, and the part of the token that covers the client's reads.

## What was chosen

`Node::save` is the only path. It checks the rate and the token, waits for `after`, and only then takes the schema and chooses between the writer and the leader. Earlier the route was chosen before that wait, and so could miss the table that `after` had made. `crates/meshrow/tests/node/write_options.rs` runs each option on both kinds of table.

## Giving up a request

The engine holds a request for up to 30 s before it sends it, so a timeout that only stopped waiting would leave nearly every outcome unknown. So the engine can withdraw one, and says whether it had been sent.

| Option | Verdict |
|---|---|
| Wait for the answer to a request that has been sent | It comes within 2 s, which still breaks a shorter timeout |
| Have the engine forget a sent request | Its rows would never be charged, so a short timeout would skip the rate |
| Run every request in a task of its own | Simple, but each claim pays for a spawn and a further wake-up |
| Start a task only when a request is dropped | Chosen. The usual path has no task |

A request that is withdrawn in time gets `57014` on the PostgreSQL port, as its drivers expect. Over HTTP it gets `no_majority` as before, since clients try another node on that code.

## The token

A token has room for one position. Two cannot be merged by a node that lacks some of the one, since a position's ids are shortened and its check covers the whole ids. These options were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| After the commit, wait until the node has reached the leader's position | A write that has committed could time out behind someone else's large write |
| Always make the bundle follow all that the client has seen | Every block with a `SELECT` would make all nodes' claims wait for unrelated large writes |
| The node's position, unless the transaction uses plain tables on the leader. Then the bundle follows all that the node has shown, which [it must anyway](bugs/claim_reads_plain_rows_older_than_its_node.md) | Chosen |

**Cost.** Such tokens are as long as those of plain writes. A transaction on both kinds of table waits until the leader holds all that its node has shown, and until the voters hold any large write among that. Later claims on every node then wait for those writes too.
