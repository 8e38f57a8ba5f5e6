# A node that was refused and then evicted answered again

**Found by** a model that read [the third fix for a fork after an eviction](fork_after_eviction_majority_gives_way.md) during an independent test.

**How it showed.** In the simulator, a peer across a fork refused a member, and the member's own side then evicted it. Given the other side's ticket while its own side was down, it answered again. Nobody ran this on real processes.

**Cause,** by reading the code. A node goes back to its side once the refusal that stopped it proves to come from across a fork. It does not first learn whether its own side still has it. `Event::LeftOut` does not clear its note of that refusal, `turned_away_by`.

**A failed attempt.** We cleared the note on `Event::LeftOut`. The test still failed, so we undid that. The stopped node may never hear of its eviction, but that is not traced.

**Fix.** Meshrow [no longer runs beside 0.4.0](../old-releases.md), so a refusal as retired is final, and no node goes back to its side.

**Test.** Its test went with that mechanism, since no handshake hides a fork now.
