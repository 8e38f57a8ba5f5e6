# Leases and expiry

## The problem

A trial of 0.5.0 as a service catalogue needed a hand-made heartbeat and sweeper, and both destroyed data. A ban that was renewed just before its deadline was swept in 10 of 10 races. Live agents' rows were deleted at a heal. The cause is the merge rule: a delete beats a concurrent write.

## The design

**The fleet deletes by itself only keys that nobody will need again.** Such a delete is safe however late it arrives, so it is an ordinary transaction, and the merge rule, snapshots and followers need no change. [The manual](../docs/using/leases.md) has the behaviour, and [`core/src/lease`](../crates/core/src/lease/mod.rs) the rules.

These lost on paper, or in a model of 3,000 random histories. None was built.

| Option | Why not |
|---|---|
| Replicated heartbeats | 100,000 leases make 30,000 writes a second |
| Deleting a silent machine's rows | It may only be cut off |
| Leases by consensus, as in etcd | A minority cannot register, and each renewal crosses the world |
| Each node's own verdicts inside `data.db` | A new way to change the file, which snapshots and followers must each handle |
| An `alive` cell for each member | A stale janitor or a wrong clock could win it |
| A deadline outside the key | The sweep beats the renewal |
| Deleting only behind the prune point | One absent member stalls it |
| Hiding expired rows by the clock | Live queries run again every second, and copies differ |
