# Thousands of small subscriptions

**In short.** One edit of 5,000 rows made 9,000 subscriptions of 30 rows seconds late, and they took 592 MB. Now each gets only the keys that concern it, and follows those rows without running its query again.

## The problem

An index already told which subscriptions a change reaches. The cost lay in what followed.

| Cost | Remedy |
|---|---|
| After each slice of 1 ms, the lane sorted all waiting subscriptions, and gave each the round's changes | A queue by usage. A round pays only for what it adds or serves |
| One that had waited copied all the changes of those rounds, or ran in full | It is given only the keys that have its marks, about twenty at most |
| Each ran its query again, and then a second one to find its marks | If it reads one table and each row has an anchor, it computes only the anchors of those keys |
| All quick ones shared one thread | Another lane starts for each 512, up to half of the cores |
| Each new subscription made every lane look at all the others | A stream rings its lane's bell when it ends, or gains or loses a listener |

## Why following is right

A small query depends only on the rows that match its equalities. A changed row reaches it by its key's mark, if it matched before, or by its values' mark, if it matches now. Any other row matches neither before nor after, so its anchor needs no work.

Between full runs, marks are only added. To remove one would trust a hash of 64 bits, where a collision so far could only cost time. Once there are twice as many as the last run gave, the query runs again.

Joins still run again when one of their rows changes. A changed row can alter which rows of the next table matter, and those may have changed in the same round.

A subscription on a lane of its own also runs again, because only a full run can show that it is light enough to leave. Without that, one slow start would keep it there.

`crowd.rs` in the crate's tests compares 1,170 subscriptions of nine shapes with fresh queries after seeded writes, and counts full runs. Both of its comparisons fail if a row that starts to match gets no mark.

## Memory

These are bytes for each of 2,000 connections, by the node's own count, in one run of each build.

| | Before | After |
|---|---|---|
| A connection that has sent nothing | 13,300 | About 500 |
| One that has had a query | 21,400 | 6,900 |
| A subscription with no rows, and its connection | 48,300 | 11,600 |
| With 30 rows | 52,900 | 17,200 |

"Before" already had the smaller index of marks. The smallest figures are too low, since they fill memory that the node had kept.

I had expected the rows and the index to matter most. **Three quarters were the connection.** Its task had room for TLS, used or not, and twice over. hyper then kept two buffers of 8 KiB that cannot be made smaller. So hyper now sends only the head of a subscription's reply, and the node writes the chunks itself. HTTP/2 is unchanged.

## Time

`cargo bench --bench stalls -- subscriptions --seconds 3` had 9,800 subscriptions, and four cores of a busy machine for their node. The builds had no link-time optimisation. Each row is one run.

| | An edit has reached all, ms | Calm p99, ms | Cores | MB | All have begun, s |
|---|---|---|---|---|---|
| Target | 150 | | | 256 | |
| a3abdb46 | 9,416; 8,307; 7,199 | 586 | 1.26 | 622 | 80 |
| The first four remedies, with four lanes | 662; 1,035; 643 | 31 | 1.01 | 600 | 45 |
| And the bell, two lanes, marks in a hash table, and lighter connections | 379; 344; 505 | 20 | 0.85 | 220 | 25 |
| The same again | 313; 367; 421 | 10 | 0.81 | 229 | 19 |

The remedies within a row were not timed apart. One more pair ran later, with 9,700 subscriptions and far less else on the machine.

| | An edit has reached all, ms | Calm p99, ms | Cores | MB | All have begun, s |
|---|---|---|---|---|---|
| a3abdb46 | 5,638; 4,548; 3,486 | 1,524 | 1.54 | 616 | 63 |
| 02f52cc3 | 133; 129; 126 | 5 | 0.98 | 237 | 15 |

So the target was met in that run, and missed in the busy ones. These times count from the edit's acknowledgement. No run had an idle machine, or reads beside the subscriptions.

## What is left

- The profile of an edit is flat, and mostly misses of the cache: about 40 µs of a lane for each subscription, and 25 µs to send its line, on a busy machine.
- Each lane reads every changed row to find its values' mark. That is why lanes stop at half of the cores: we computed that more gain nothing, and did not time them. A commit that carried the indexed values would spare those reads.
- Subscriptions with the same text do not share a plan. That is about 5 KB each, and most of the time to begin.
