# A member that answers pings but does not serve

A node answers pings as soon as it starts. It may then wait for minutes: for a snapshot, or for the voters after a boot. Everything that asked "is it alive?" took it for a working member. So [dead services stayed routed](bugs/waiting_node_keeps_its_leases_live.md), [a region lost its janitor](bugs/waiting_janitor_stops_its_region.md), and [a joiner stood in for a dead machine](bugs/joiner_keeps_a_dead_member_alive.md).

## The design

`Overlay::conduct` says whether an address is serving, waiting or silent, and `Node::conducts` says so for each member. Verdicts, janitors' turns, the head of a group and gatherers go by that. Pushes, catching up and refusals to retire still go by who answers, since a node that waits takes part in those.

Each address already has a count of rumours, which is odd while it is accused. Only its own node makes it even. That node now also picks the next bit, to say whether it waits. So no message changed. The bit is read only at format 7, since 0.6.0 sets it by chance.

| Option | Why not |
|---|---|
| A field in the pong | Above 13 members a node pings only a few, so the rest would never learn |
| A waiting node leaves accusations undenied | It would also lose its pushes, just when it must catch up |
| Every node inquires after each waiting member | When a whole fleet boots, all would call all |

None of these was built. Most nodes take the member's word, after 3 s if it has just been serving. Only voters, and nodes that are cut off, hold the usual inquiry, since they need it to hide leases.

## What it costs

A start that takes over a second adds two changes to the rumours. A voter that sees many members start to wait asks after them as after the dead. This has not been measured on a large fleet.
