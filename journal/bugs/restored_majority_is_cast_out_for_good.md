# Most voters booted from images before the rest, and the fleet then needed force

It was found by an independent check of recorded histories, run by a model.

**How it showed.** Two nodes of three booted from images, and answered. The third booted later with its disk whole. It refused their runs, so they started again as new members, whom no majority was left to admit.

**Cause.** The two look just like nodes that return from a power cut without the third, so they must answer. A node could give up a refused run only by giving up its member, and so its votes.

**Fix.** A voter that replaces its state by a snapshot stays the member if at least half of the voters, itself included, are on branches that the donor lacks. It must not have moved, nor hold a decree that the donor lacks.
Its mark is then ahead of its disk, so it starts as any rolled-back disk does, and recovers its votes. Its writes are stranded as before.

**What is left.** It first becomes a new member, and takes its id back once the snapshot is in place. A crash in between costs it its seat, and so does running 0.4.0. Seats are also lost if [one of the images has kept its mark](images_lose_seats_if_one_kept_its_mark.md). Retiring the old members by force then lets such nodes in.

**Cost.** One more save of the identity file, in that case only.

**Tests.** In the simulator's `doubles::branches`: `most_voters_that_answer_from_images_before_the_rest_boot_keep_their_seats` and `images_that_keep_their_seats_strand_their_writes_revive_no_row_and_decide_again`.
On real processes, `booting::most_voters_that_answered_from_images_keep_their_seats_and_can_replay_their_writes`.
