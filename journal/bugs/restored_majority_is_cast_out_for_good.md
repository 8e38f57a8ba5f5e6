# Most voters boot from images before the rest, and the fleet then needs force

It was found by an independent check of recorded histories, run by a model. **It is open.**

**How it shows.** Two nodes of three boot from images, and answer. The third boots later with its disk whole. It refuses their runs, so they start again as new members, whom no majority is left to admit.
The third goes on with reads and writes. Retiring the old members with force lets the two in.

**Cause.** The two look just like nodes that return from a power cut without the third, so they must answer. A node can give up a refused run only by giving up its member, and so its votes.

**What a fix needs.** A node must be able to take a snapshot in place of its state and stay the member. Taking the runs instead could revive a deleted row. Neither has been tried.

**Test.** `known_issue_most_voters_that_answer_from_images_before_the_rest_boot_lose_their_seats` is expected to fail.
