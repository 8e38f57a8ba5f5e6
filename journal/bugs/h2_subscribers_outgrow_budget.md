# Listeners over HTTP/2 took a node to nine times its budget

**Found by** an independent test of the clients, run by a model.

**How it showed.** With a budget of 512 MiB and 9,000 listeners of one subscription, a write of 1.2 MB took the node to 4,622 MiB, and 596 of 834 small reads got 429. Listeners that read promptly took it to 4,632 MiB.

**Cause.** Our own fix of [flipped bits in mapped files](flipped_bit_in_overflow_file_is_replicated.md). Since then a mapped reply leaves as checked copies, and hyper queues about 400 KiB of those for each stream. Nothing limited the listeners of a subscription that already existed.

**Fix.** A body hands hyper one piece's worth, and waits until that has been sent. A piece has 64 KiB, and shrinks to 2 KiB as more clients wait for one. A node takes 64 open streams for each MiB of its budget. The same two runs now peak at 112 and 100 MiB, with no read refused.

A smaller send buffer in hyper would not do, since each stream would still hold 64 KiB. Nor would one pool of pieces that all wait for, since stalled clients would take the whole pool.

**Cost.** Each chunk of a stream takes up to two more allocations. Beside thousands of stalled clients, a prompt one gets its reply in smaller writes. A slow listener has less queued for it, so it may be told to start over a little sooner.

**Test.** `thousands_of_stalled_listeners_share_a_large_step` in `crates/meshrow/tests/node/unread.rs`. It fails without the fix.
