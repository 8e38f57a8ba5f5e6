# A node runs an unknown key only if its memory reaches back to it

## The problem

A node took "not among my replies" for "never ran". Each time that its disk lost replies, a key ran twice. 0.5.0 answered with ever more copies: a list of the fleet's latest 1,000,000 keys on every node, a second store of older ones, a table of namesakes and a spare file. Three cases stayed open, and an independent test, run by a model, then showed a fourth: a confirmed strict write ran again on a wiped node while its two copies were cut off.

No list can close these. A write that only an absent disk has, and a request that never arrived, look alike to the new disk.

## Options

| Option | Runs twice | Cost |
|---|---|---|
| Longer lists | Whenever the write's only holders are absent | 20 MB on each node and in each snapshot already |
| Keys that begin with a stamp from the node | Never, whatever any clock says | One more request, and every present caller breaks |
| Refuse unknown keys for good on a disk that lost some | Never | It was built once, and [undone](bugs/rollback_as_new_member_forgets_keys.md): a replaced disk never took a keyed write again |
| **Judge a key by its age** | Never within a stated lifetime | A replaced disk refuses bare keys for that lifetime |

## The rule

[`KeyMemory`](../crates/core/src/fleet_state/key_memory.rs) has three times. An unknown key runs only if it is younger than all that apply.

| Time | Set by | Ends |
|---|---|---|
| Lost | A first start under a name that the fleet has had, a copy, a rebuilt file, another disk's start under this name, or a snapshot that brings this node's own writes | Never |
| Doubted | A start with no mark | When a seal has closed the earlier runs |
| Oldest | Dropping a UUIDv7 beyond the latest 200,000, and a node's first start | Never |

A UUIDv7 has its own age. A bare key counts as 24 hours old, so one comparison serves both. Keys of lost writes that a log brings are still regained by their hashes, so a short rollback loses nothing.

## Choices within it

**A key from a fast clock waits.** The first plan allowed a key to be up to S ahead. A later disk must then refuse all keys for S after its start, and so could not take fresh ones at once. Holding the request until the key's time has come makes S zero. It costs a fast client its skew, up to 1 s, and beyond that the key is refused.

**The times are stamps.** A new disk whose clock is an hour slow would set its memory an hour too early. Its start is stamped after the decree that admitted it, so that stamp is right whatever its clock says. The price shows only while a fleet's stamps run ahead: a disk that is replaced then refuses UUIDv7s until the time of day has caught up.

**A boot is a doubt.** An old image looks intact, and the peers that hold its lost writes may be cut off. Asking every member would take one round trip. But the real disk could then return with a write that no member had, and only a seal excludes that. So the doubt lasts about four report periods. A first draft ended it at the prune point alone. An idle fleet can close the earlier run by a seal that is just older than the start, and never seal again.

**Old keys go in lots.** The page editor used to drop one reply for each that it added, without a look. A dropped key's time must enter the memory in the same commit, so about every 128th key now reads and drops the excess. Looking ahead of the editor would have kept it, but is safe only if every path that adds replies looks in time.

Its cost is within the noise that unkeyed writes show. These are microseconds of one node's CPU for a one-row write over HTTP, from 32 clients, with all 200,000 replies in use. They are from three alternating runs of debug builds on a busy machine:

| Key | 0.5.0 | With the memory |
|---|---|---|
| None | 41, 33, 36 | 41, 40, 45 |
| UUIDv7 | 58, 64, 56 | 62, 59, 64 |
| Bare | 79, 78, 92 | 68, 76, 77 |

**24 hours** covers a retry after a night's outage. A shorter life would free a replaced disk sooner, but programs that mind that can send UUIDv7s.

**The spare file went too.** It was refreshed on a best effort, so it proved nothing, and a rebuilt node must refuse unknown keys anyway.

## What remains

**A node's own clock.** A running node judges keys without any leap of its clock that peers have not confirmed. But suppose that it starts while it is cut off, and its clock and its client's have become an hour fast since it stopped. It runs the key, no peer hears of it, and its disk is replaced. The new disk refuses the key for an hour, as one from the future. After that it sees what it would see if a right clock had just made the key: the same peers, the same disk and the same request. It must run both or neither. Only keys that a node issues avoid this.

**Two nodes that run at once under one name** are two nodes. Each learns the other's keys as they arrive, but a retry can be quicker.

**A replay is a new write.** If a key's first run is left out by a seal, the key may run again. An operator who then replays the stranded first run makes both count.
