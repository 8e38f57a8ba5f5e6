# Feed consumers took a node past its memory budget

**Found by** an independent test of 0.4.0, run by a model.

**How it showed.** With a budget of 512 MiB, 32 consumers and one value of 8 MB took a node to 1.3 GB. In another run, six consumers that did not read made `SELECT 1` get 429.

**Cause.** Each consumer decoded its own copy of the row, and wrote the row's whole line of JSON into its own buffer. That is up to seven times the value. Nothing asked the budget.

**Fix.** A consumer copies no value of over 256 bytes. It leaves that in the log's record, which is mapped if it is large, and writes its JSON 4 KiB at a time. It reserves 2 MiB before each read of the log, and waits while the budget is short, with its heartbeats going on. A new consumer is refused at the same point as a new subscription.

**Considered.** Reserving the whole line, as a query does. A few stalled consumers would then hold all the room for large work, and starve the others. A value near the limit could never be sent at all.

**Other routes.** We ran 128 clients, reading and stalled, against a row of 12 MB and a budget of 512 MiB. The peaks in MiB were: feed 115, `/v1/updates` 112, subscriptions 280, queries 237, `COPY` 269, backups 163, history 172 and undo previews 281. A small query was answered each time.

**Cost.** A consumer that is behind reads the log 128 KiB at a time, where it read 512 KiB. We did not time that.

**Test.** `the_most_feed_consumers_stay_within_the_budget_whether_they_read_or_not` in `crates/meshrow/tests/node/budgets.rs`. On 0.4.0 its second write is refused.
