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

[`KeyMemory`](../crates/core/src/fleet_state/key_memory.rs) has four times. An unknown key runs only if it is younger than all that apply.

| Time | Set by | Ends |
|---|---|---|
| Lost | A first start under a name that the fleet has had, a copy, a rebuilt file, another disk's start under this name, or a snapshot that brings this node's own writes | Never |
| Doubted, for bare keys | A start with no mark | When a seal has closed the earlier runs |
| [Booted](bugs/key_is_acknowledged_twice_after_an_old_image.md), for UUIDv7s | The same | Never |
| Oldest | Dropping a UUIDv7 beyond the latest 200,000, and a node's first start | Never |

A UUIDv7 has its own age. A bare key counts as 24 hours old, so one comparison serves both. Keys of lost writes that a log brings are still regained by their hashes, so a short rollback loses nothing.

## Case by case

| The node | An unknown UUIDv7 runs | An unknown bare key runs |
|---|---|---|
| Has only restarted its process, has rejoined after it was retired, or has `trust_disk` | If it is younger than the keys that the node has dropped | At once |
| Is new, under a name that the fleet has not had | If it was made since the node started | At once |
| Has booted | If it was made since the node started, and a peer has confirmed the time | Once every member has reported, or else after 24 hours |
| Has lost keys | If it was made since the node started | After 24 hours |

A node loses keys when it starts on an empty directory, a copy or a backup under a name that the fleet has had, or rebuilds a damaged file. So does an old image that lacks more than its peers' logs still have, and a directory that returns after another has stood in for it. A client whose clock is slow gets 409 for that long afterwards. A disk that has moved stays in doubt until its old member is retired.

A node keeps no results that are large, or that its disk lost in a rollback, and a backup keeps none that have rows. If a clock has leapt while its node was stopped, the node refuses UUIDv7s until a peer confirms the time.

## Choices within it

**A key from a fast clock waits.** The first plan allowed a key to be up to S ahead. A later disk must then refuse all keys for S after its start, and so could not take fresh ones at once. Holding the request until the key's time has come makes S zero. It costs a fast client its skew, up to 1 s, and beyond that the key is refused.

**The times are stamps.** A new disk whose clock is an hour slow would set its memory an hour too early. Its start is stamped after the decree that admitted it, so that stamp is right whatever its clock says. While a fleet's stamps run ahead, that refuses fresh keys, and [capping it let a key run twice](bugs/stamps_ahead_refuse_fresh_keys.md).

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

## What a second test found

An independent test, run by a model, found four faults.

**A name that was given up was forgotten.** A member ran a bare key, and was restarted under another name. A new disk under the first name then took that for one which the fleet had never had, and ran the key again. From format 6 on, the fleet state keeps each name that a member gives up, for as long as a bare key lasts. It still forgets the names of all but the latest 1,024 retired members.

**A restart hid a leap of the clock.** The first proof of the limit below covered any start. But within one boot the mark tells how long the node was down, and the node already doubted such a clock for SQL. It now judges no key by a time that it doubts.

**A retired node refused bare keys when it rejoined.** A new member has no mark, so it counted as booted, or as a copy. But the same process had just run the disk as the old member, and now passes that on.

**`exec` failed after a boot if its clock was slow.** It sent a write without its fresh key only after a 409, and this refusal is a 503. It now does so exactly when the node refuses that key.

The checker of promises also made its keys before it waited for a pause to end. A disk that was replaced meanwhile rightly refused them. It now makes each just before the first try.

## What remains

**A node's own clock.** Suppose that a node boots with `trust_disk` while it is cut off, and its clock and its client's are an hour fast. It sees what it would see after an hour more of downtime, so it runs the key. No peer hears of it, and its disk is replaced. The new disk refuses the key for an hour, as one from the future. After that it sees what it would see if a right clock had just made the key: the same peers, the same disk and the same request. So one of the two must refuse a fresh key under right clocks, or the key runs twice. We first chose that a cut-off node takes such writes. After a boot it [now refuses them](bugs/booted_node_takes_keys_by_an_unconfirmed_clock.md). The case remains for a clock that is up to a minute fast after a restart, since a mark gives only a lower bound of the downtime. The new disk must then start before the key's time has come. Judging keys by that bound would refuse all of them for a whole cut, whenever the last sync before the restart was slow. A mark that also had the time of day would close the case, and has not been built. `known_issue_a_node_that_restarts_cut_off_runs_a_key_from_half_a_minute_ahead` shows the first run.

**Two machines under one name.** A node that is cut off sees the same whether or not another machine stands in for it. That other sees the same whether the first is cut off or destroyed. Each must take a fresh key in one of its two cases, so a key that reaches both runs twice. `known_issue_a_cut_off_node_runs_a_key_again_that_its_replacement_elsewhere_has_run` shows it.

**Two nodes of 0.5.0.** An upgraded node [refuses 0.5.0 the snapshot for a new disk](bugs/previous_release_on_new_disk_runs_key_again.md). It cannot keep one node of 0.5.0 from giving another an incomplete list.

[A replay could also repeat a key](bugs/replay_repeats_key_that_an_image_ran_again.md). Only force now replays a keyed write that an old image has lost.
