# A large write was acknowledged, and no peer would take it

**Found by** an independent test of 0.4.0, run by a model.

**How it showed.** A large insert within the limit of 256 MiB got 200. Its peers refused it for ever, and with it every later write of that node.

**Cause.** A value that repeats the previous row's is encoded in one byte. The limit was checked as the statement ran, and the effects were then sorted by key. That parted the neighbours, and the transaction grew past the 324 MiB that peers accepted.

**Fix.**

- Sorting gives up once its output passes the limit, and the write keeps the order in which it ran.
- A node takes any transaction that a log's record can hold, which is 1 GiB. So a write that 0.4.0 has already acknowledged spreads once its peers are upgraded.
- A preview that is too long is dropped. It used to be cut off in silence.

**Considered.** Refusing the write after the sort. Its client kept to the limit, and cannot know how the node sorts.

**Cost.** Such a write is merged in its own order, which is slower.

**Test.** `sorting_takes_no_write_past_the_limit_on_its_size` in `crates/store/tests/store/workspace.rs`, which fails without the first part. The other two parts need hundreds of megabytes, and have no test in the suite.
