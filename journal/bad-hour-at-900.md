# The bad hour on 900 nodes

## The questions

One 32-core machine holds about 60 nodes under the workload, and the simulator gives its nodes cores and disks of their own. So neither can answer these.

1. [The last run](full-size.md) had a p99 excess of 71 ms in calm, where the simulator gives 6. **Was that the hosts, or our exits?** An exit sends 59 packets for each write, so only 60 regions show it.
2. **Do the bad hour and a region's return hold at 900 nodes,** on real disks and links? Six nodes have no relays, 150 times fewer origins, and one disk.

The smallest fleet that answers the first is the one that raised it: 180 machines of eight cores, with five nodes on each.

| To tell apart | We record |
|---|---|
| Our code from the machines | A bare probe that takes a write's way on the same machines, at the same time |
| The exits from the other hops | Each step of one write in 64, from the nodes' logs |
| The hosts from our own load | Each machine's busy and stolen time and its longest oversleep, in each second |
