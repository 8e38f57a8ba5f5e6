# One large migration jammed slow links for good

**Found by** an independent test of membership and voting, run by a model.

**How it showed.** Five nodes with 20 Mbit/s between regions were given a migration with 1.9 MB of rows. It never passed, every link stayed full,
and rows and strict writes stopped too. A restart did not help, since the vote is on disk.

**Cause.** The whole decree travelled in each offer and in each answer of a voter that held it. Questions were repeated every 500 ms, whatever was
still queued. A phase failed after 3 s, and every holder began an attempt of its own after 2 to 4 s. All of that shared the lane of pings and pulls.

**Fix.** `council/freight.rs` applies to decrees of 16 KiB or more, and needs no new message.

- A question is sent once. Each repeat is a *tracer*, a question about slot zero, which every release answers in a few bytes. Lanes keep their order, so a
  tracer's answer that comes first proves a loss. A voter that has answered is asked again only once it has changed.
- An offer takes the bulk lane, and fails only if it is outbid. The answer to an offer or a read leaves the decree's bytes out.
- A voter gives one large answer to one question, however often an asker repeats it by the clock.
- The wait before a holder finishes the decree grows with its size, and with each ballot that has given way.

The first version was not enough. With the proposer gone, finishing takes three rounds of copies, and the other holders interrupted it. The fleet's own
proposals did so too, and expired before they had fetched the value. So a holder's requests now wait their turn, and an attempt outlives its request.

**Cost.** A large decree whose proposer dies is finished after 10 to 20 s at 2 MiB, where it was 2 to 4 s, and other decrees wait for it. A proposer
or voter of the release before still repeats its offers and echoes them.

**Tests.** `large_decrees::*` in the simulator's suite. The four that were written first failed without the fix: one sent 52 copies where 4 are enough, and three never passed
their decree. A quarter of the simulator's random schema changes are now large.
