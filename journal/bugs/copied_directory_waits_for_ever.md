# A copied directory can wait for ever to hand its writes over

**Found by** a sweep of the simulator, in 2 of 20,000 new seeds.

**How it showed.** Thirty seconds after every fault had healed, one node was still catching up and answered nothing. In seed 92008715 it is
a restored copy that waits for its peers to hold all that it does. In 92009469 it makes one image after another, and never starts.

**Cause.** Not traced. The likeliest is [the fix that keeps a copy from giving up its writes](copied_directory_drops_its_backlog.md) while
peers still fetch them: a peer that fetches and then refuses would keep it waiting. Before that fix it gave up after 8 s, and stranded its
writes.

**Open.** No fix has been tried. The earlier fix stays, since waiting loses nothing.
`seeds::known_issue_that_a_copied_directory_can_wait_for_ever_to_hand_its_writes_over` expects both seeds to fail.
