# Seals kept a large schema change from ever passing

**Found by** a model, while it staged [a slow vote](slow_vote_refuses_writes.md) on real processes.

**How it showed.** On links of 2 Mbit/s, with a client writing, a change of 900 KB had not passed after 45 s in three runs of four. Its node refused writes for most of that time. There was no fault.

**Cause.** Under writes a seal is due every few seconds. The voter that proposed it knew nothing of the offer that was still on its way, and outbid it. The change began again, and met the next seal.

**Fix.** While a large offer travels, its proposer sends a small question ahead of it twice a second. A voter begins no seal for 2 s after one. Earlier releases take it for a read. The same case then passed in 8 s, in eight runs of eight, with no write refused.

**Cost.** Pruning waits for the change. A seal that has begun just before the offer still wins, and the change is then sent again.

**Test.** `large_decrees::seals_do_not_keep_a_large_decree_from_passing` in the simulator.
