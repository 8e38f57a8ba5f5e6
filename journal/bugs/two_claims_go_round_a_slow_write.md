# Two claims and a slow write fit no serial order

**Found by** an independent test, run by a model. 0.6.0 has it too.

**How it shows.** On one node, a slow write reads a linearizable table and writes a plain one. A claim changes what it has read. While that is in flight, a second claim reads the first one's result and the plain table. So the slow write comes before the first claim, and after the second.

**Cause,** by reading. The slow write's judge hears of the first claim only once it is applied, and the second takes its turn before that.

**This is open,** and has no test. No fix has been tried. A claim that reads what a slow write writes could wait for its node's claims in flight.
