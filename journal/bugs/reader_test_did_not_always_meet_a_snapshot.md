# A voter overtook its own snapshot with a seal

**Found by** CI, once. `one_stock_connection_stays_current_through_restarts_a_schema_change_and_a_snapshot` gave up waiting for a snapshot to be counted.

**How it showed.** The node fetched an image and refused it, because "the donor may lack deletes whose markers are gone here". That is safe, and wastes the transfer.

**Cause.** While a snapshot travels, a node holds back other nodes' seals and proposes none. But a voter that has accepted a decree publishes it itself
if it has not applied it 2 to 4 s later. So the seal that it held back came in by its own hand.

**Wrong turns.** The test was first changed to stage its partition up to three times, which hid the fault. 1,200 random seeds never reached it: the seal must pass
after the image is made, in the very next slot that the receiver can vote on. A history that delays one member's report reached it in 25 of 96 runs.

**Fix.** A node publishes no seal while its snapshot travels. The other voters do, or it does afterwards. The test stages its partition once again.

**Cost.** If all the voters that accepted a seal are fetching snapshots, the next decree waits for the first of them.

**Test.** `a_voter_does_not_overtake_its_own_snapshot_by_publishing_a_seal`, in the simulator.
