# Two rolled-back disks vouched for each other, and a sound member was cast out

**Found by** reading the code, and then staged in the simulator. Seven runs of the same steps on real processes did not show it: it takes a race at the two disks' start.

**How it showed.** Two cut-off nodes shared their unsent writes, and were both swapped for older images. The fleet sealed its history without those writes while
one sound member was cut off. The original disks then came back beside that member. It took their writes, found itself left out by the seal, and stranded its own.

**Cause.** A rolled-back disk may fetch its other copy's transactions once some peer has all that it holds, since that peer's report brings them to the rest.
Each of the two was that peer for the other. Their next starts followed the other copies, so the sound member could not tell them from ordinary ones.

**Fix.** One peer's word no longer counts while a member that has the other copy lacks this one's writes. A sound peer's report soon ends that refusal. If it
lasts, the disk starts again from a snapshot. A disk that is being refused vouches for no other.

Asking for two peers' word would have stopped every rolled-back disk in a fleet of three with one node down.

**Limit.** Refusals are kept in memory for 8 s. Two such disks that fetch each other's copies, and then lose all sound members before they step down, can still clear each other.

**Test.** `late_writes::two_rolled_back_disks_that_vouch_for_each_other_cast_no_member_out`, in the simulator's suite. It fails without the fix.
