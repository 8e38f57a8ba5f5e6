# A large tail kept a term from ending over thin links

**Found by** a review of 0.6.0 by a model, and then staged in the simulator.

**How it showed.** The leader died with a bundle of 900 KB saved and not applied. The other two voters had links of 300 KB/s. A minute later the term was still open.

**Cause.** A closer asks every 0.2 s, and each answer carried the whole tail. The handover carries it too, and was repeated by the clock like a small decree. The copies queued behind each other, and answers expired after 2 s.

**Fix.** An acceptor repeats its answer only once a thin link would have carried the last, and a closer keeps a large answer for longer. A handover of over 256 KiB is sent as other large decrees are.

**What remains.** That case now takes 29 to 44 s, with 12 to 20 copies, where about four would do.

**Test.** `a_term_with_a_large_tail_ends_over_thin_links`, in the simulator.
