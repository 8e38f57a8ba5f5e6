# 900 nodes, with a bounded reaction to trouble

## The question

[0.6.0 did not come back from a boot of 900 nodes](where-the-time-goes.md), and two starved machines made every node call every other. Each reaction now has a fixed fan-out in the simulator. **Does that hold on 900 real nodes with 4M rows, and where does their time go now?**

One machine cannot say, since the brief's load takes about 350 cores. The smallest cluster that leaves half of them idle has 113 machines of eight cores, and two more for the driver and the checker.
