# The audit fetched rows that were already on their way

**Found by** the project's own test of [a late catch-up on a thin link](slow_link_catches_up_late.md), which failed in CI, and then in 1 of 48 runs on a busy machine.

**How it showed.** A node that had been cut off received 4.4 MB for the 2 MB that it had missed. On a link of 1.5 Mbit/s it took 27 s to catch up, where 11 s would carry the rows.

**Cause.** To learn why some rows differed, the audit had a peer show them whole, up to 2 MiB at once. It rested while its node was catching up.
But for about a second after a cut heals, a node does not know yet that it is behind. The answer also held up a pull, which was then repeated.

**Fix.** The audit first asks only for each row's hash and the changes that made it. It asks for a row itself only if that has diverged.
The wish is one byte at the end of the question. Earlier releases ignore it and show the rows, so the audit still rests during a catch-up.

**Wrong guess.** That a cut link had been taken to work one way, and was given all that had been withheld. A trace of the frames showed one answer of 2 MB to the audit instead.

**Cost.** One more round trip before a diverged row is mended.

**Test.** `a_node_that_does_not_know_yet_that_it_is_behind_is_not_shown_the_rows_that_it_will_pull` in `crates/disk/tests/disk/audit.rs` fails every time without the fix.
