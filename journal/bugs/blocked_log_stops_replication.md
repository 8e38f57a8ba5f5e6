# A log that nobody read stopped replication

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** Once the pipe behind standard error was full, the node sent and applied nothing, ignored SIGTERM and still passed health.

**Cause.** Each line was written by the thread that logged it, and one thread hosts the engine, the transport and the signal handler.

**Fix.** Lines go through a queue of 1 MiB to a thread of their own. Those that do not fit are dropped, and their number is logged later. Panics are logged the same way. A program that ends waits 2 s at most for the queue.

**Cost.** A node that is killed may lose its very last lines.

**Test.** `a_log_that_nobody_reads_costs_only_its_lines` in `crates/meshrow/tests/node/stalls.rs`.
