# A busy origin's writes sometimes show 2 s late on a sound link

**Found by** [the benchmark on two nodes](../real-rates.md#what-real-nodes-showed).

**How it shows.** One node writes tens of thousands of rows a second. A few seconds in, often just after a bulk edit, a peer in another region gets almost nothing for 2 s. Acknowledgements stay prompt, and nothing is lost.

```sh
meshrow bench --nodes 2 --regions 2 --rows 2M --rate 60k --write-on n0 --no-strict --read-rate 0 --duration 7 --bulk-at 1 --bulk-at 3
```

**Open.** One cause is fixed: a link that had missed some batches counted as losing for good. But [later runs](../real-rates.md#against-050) still had such lag. In those that [we traced](../real-rates.md#the-stalls-that-remain), the transport took a sound path for lossy, and frames waited for datagrams instead of taking TCP. The late answers then passed for a jam. No fix is proved.

**Test.** `an_old_loss_does_not_last_while_only_uncounted_batches_go` is for the cause that was fixed. None shows the rest.
