# A node with a slow clock refuses fresh keys

**Found by** `meshrow-check run --seed 239757542 --nodes 5 --duration 100 --rate 100 --read-rate 50 --large-rows 5000 --skip-pruning`, in one run.

**How it shows.** The clocks of two nodes of seven were an hour slow, and a third's was then set back a year. From a second later, that node answered seven writes with `conflict`, since their keys were 3,599.8 s ahead of its time. The client's clock was right. The checker's promise of local answers failed, and the other ten held.

A cut-off node whose clock had just leapt by an hour did the same 27 times, in `meshrow-check run --seed 1 --claim-rate 100`. It said that no peer had confirmed the time since.

**Suspected cause.** The node takes [its time](../key-memory.md) from peers, and seems to have believed a slow one.

**Not fixed.** There is no test yet.
