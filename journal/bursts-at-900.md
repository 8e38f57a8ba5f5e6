# Bursts on 900 nodes

## The problem

On [900 real nodes of 0.4.0](bad-hour-again.md#why-the-bursts-still-miss), 60,000 rows a second left one node in twenty seconds behind. The suspects were relay duty, syncs and waits for a core. The writer and the transport have been rebuilt since.

## One machine

We put one real node on two pinned cores, among 899 [stand-ins](../experiments/stand-ins/README.md). In no duty did the burst take a whole core, and the p99 lag stayed under 250 ms.

## The question for many machines

**Do 900 real nodes with two pinned cores each hold a p99 lag of 250 ms through the bursts? If not, which nodes miss, and what do their own accounts say?**

Stand-ins are never slow, so one machine cannot show what a late relay, helper or origin does to the others. Nor does it have the hosts on which the miss was seen. The fleet needs 900 cores for the burst alone.

The smallest cluster with two cores a node has 225 machines of eight cores, and two more for the driver and the checker. It plays only the three bursts, which takes 110 s.
