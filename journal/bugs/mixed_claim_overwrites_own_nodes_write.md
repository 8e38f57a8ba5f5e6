# A claim and a plain write of one node overwrote each other

**Found by** an independent review of the manual against its promises, by a model.

**How it showed.** One client added 1 to a plain row in a transaction that also wrote a linearizable table. Another client of the same node added 1 in a plain write. Increments were lost.

**Cause.** The claim ran on the leader, and came back like a peer's transaction. Its node's writes went on meanwhile.

**Fix.** Such a claim holds the plain tables that it uses until it is answered, and its node's writes to those wait. It and a slow write that share a table go in the order in which they came. Claims that overlap could keep a write out for ever, so once one has waited, later claims wait until it has had its turn.

The claim cannot give way in place of the write: the leader decides it without hearing from this node again. So this is a third case in which a plain write waits for other nodes.

**What remains.** A claim that gets `unknown_outcome` because its leader is lost may yet take effect, and then merges like a peer's write.

**Still open.** An independent test, run by a model, then found two faults. A block that changes the schema never asks for the holds, so 7 of 97 increments were lost. And a claim takes its hold before it waits for a large write to spread, so plain writes waited 30 s. Neither has a test.

**Test.** Both in `crates/meshrow/tests/node/linearizable/mixed.rs`.
