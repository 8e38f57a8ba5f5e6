# A donor that never made its image was asked first again

**Found by** the simulator's suite, when a change to the members table moved the timing of one of its histories.

**How it showed.** A node that knew of one donor waited two minutes for its image, and gave up. Its next search had three donors, began with
the same one, and waited two minutes more.

**Cause.** A search remembered nothing of the one before.

**Fix.** The donor that kept answering and made no offer is asked last in the next search. It is still asked, since a large image may merely be slow.

**Test.** `seats::a_donor_that_never_made_its_image_is_not_the_first_to_be_asked_again`, in the simulator's suite. It fails without the fix.
