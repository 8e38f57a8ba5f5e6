# A push that was lost on a one-way link held up its origin's later writes

**Found by** reading, after [an earlier fix](one_way_link_loses_pushes.md).

**How it showed.** Of three real nodes in three regions, the writer could not hear, or a reader could not send. The working direction was then cut for 10 s, or given 4.8 MB at 8 Mbit/s. No later write arrived while the fault lasted, in six runs of six.

**Cause.** Only a pull fills a gap, and a pull needs both directions.

**Fix.** A node that pushes over such a link sends its log again, unasked. One kind of round repeats the last 10 to 20 s, and another all since the peer fell silent. The link's speed is unknown, so long rounds try five paces in turn. The same runs took 4 to 6 s after the cut, and 21 to 24 s on the thin link. No message is new, so nodes of 0.4.0 take these repeats too.

**Cost.** Up to 1 MB/s from each node that pushes to such a peer, and the reads of its log. A paused peer looks the same until its connection breaks.

**What is left.** Nothing answers, so the sender must guess. It does not repeat what the peer lacked over 10 s before the fault, or what has left its own log. If the fleet writes more than the rounds carry, gaps are filled ever later.

Repeats go over TCP, which needs packets in both directions. An independent test, run by a model, dropped all packets one way, and no push or repeat arrived until the heal. So the fix helps only where a connection lives on, as behind a proxy that forwards one way.

**Tests.** `testing/sim/tests/sim/spread/one_way.rs`.
