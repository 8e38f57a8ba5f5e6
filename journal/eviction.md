# Shutting a machine out

**In short.** A stolen machine knows the fleet's secret, so retiring it did not keep it out. From the first eviction on, nodes accept only the keys of known members. A new node then needs a ticket as well as the secret.

## The problem

A retired machine rejoined in a second, became a voter, read a new key and dropped a table. The only way to stop it was a new secret, which took two restarts of every node.

## Whom to trust

| Option | Verdict |
|---|---|
| A list of revoked keys | The machine keeps the secret, deletes its key file and is a stranger again |
| A new secret in the decree | A node that was away cannot be reached to learn it, a voter that is being evicted sees it, and it would live in every backup |
| An authority that signs each node's key | Every fleet would need one from its first day, and a place to keep it |
| A list of the members' keys, in force from the first eviction | Chosen |

Each directory already proved a key in its handshakes. A member now names it in one transaction, so the list is part of the fleet state, and arrives by the same log and snapshots.
The transport judges a peer in the handshake, and again whenever the list changes. Nothing is checked for each frame.

Revoking and retiring are one decree. Retiring first lets the machine rejoin under a new id in between, and revoking first can take away the majority that the retirement needs.

A copied directory has its original's key, and evicting one would shut out both. We thought of a new key for each member id, but a disk that moves gets a new id, and would need a ticket at every move.
A key derived from the name lets a copy pass for its siblings. So a key is renewed when both the name and the address are new.

## Tickets

A ticket is a private Ed25519 key, and its holder signs its own node's key. So members store nothing that admits a node. Every eviction revokes all tickets, since an autoscaler has
usually handed the current one to the very machine that is evicted.

Our first design checked only the newcomer. It had two holes. An empty node trusted anyone with the secret, so the evicted machine could read through it. And a newcomer that replays
the log meets the eviction when it knows only the members of that day, so it would shut out the peers that it was fetching from. Both closed once members prove that they know the ticket's public half,
which was decreed after the last eviction.

## Telling the machine

A node that is only refused takes itself for cut off, and goes on acknowledging writes that are lost. So a refusal gives its reason, and repeats a challenge from inside the handshake,
or anyone on the path could stop a healthy node.

## What the simulator found

In 2 of the first 600 seeds the evicted machine was admitted again. It had asked a voter that lacked the decree, and that voter proposed the request after it had learned.
The new member could never start, but it held pruning back. A voter now drops its waiting requests at each eviction, and a request that is passed on says which eviction its sender knew.

After that fix, no evicted machine got back in during 1,600 seeds from 9000001000. Six broke another check. Five were beyond the fault model, and in the sixth one node of a pair lost its disk while the other was moving.

## The cost

We timed the commit before grants against the same with grants, reloading and eviction added, in turn, on 32 idle cores. The fleets had no tokens and had evicted nobody.
The first three rows are from `meshrow bench --nodes 9 --regions 3 --rows 1M --duration 20`, and the last from `bench targets --short --only reads.cpu`. The runs differ more than the two programs do.

| | Before | After |
|---|---|---|
| p99 lag, ms | 121, 121, 119 | 119, 119, 120 |
| CPU for a row change, µs | 111, 106, 99 | 98, 104, 103 |
| Median acknowledgement, ms | 1.67, 1.59, 1.42 | 1.44, 1.54, 1.49 |
| CPU for a read, µs | 93, 83, 84 | 87, 85, 86 |

## Limits

Transactions are not signed, so a hostile member can forge anything until each of its peers has dropped it. Signing would add 64 bytes to every transaction, and a check of tens of microseconds on every node.
