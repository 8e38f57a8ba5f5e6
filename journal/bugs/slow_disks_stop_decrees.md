# Slow disks stopped every decree, and a stall was blamed on the voters

**Found by** the process test `moves::the_holders_of_a_strict_write_that_move_twice…`, which failed twice on an overloaded machine, each time at a retirement.

**How it showed.** Once the reply was `unknown_outcome`, after 10 s. Once it was `no_majority`, and named all seven voters as silent, the node that was asked among them.
Nothing was lost, and no two nodes decided differently.

**Wrong guesses.** We first suspected duelling proposers, and then a lock that the engine shares with the disk. The logs show no rival decree. Sampling the engine's
thread under load found it waiting for a core. About 200 plain repeats under load all passed.

**Causes.** There were three, and each gave the same message when we staged it.

1. A proposer gave up on its offer after 3 s, and began again with a higher ballot. Saving a vote takes two syncs. So once a sync took over 1.5 s, every acceptance came
   too late, and no decree could pass however long anyone waited. With syncs delayed by 1 s the test passed, and with 1.6 s it failed.
2. A retirement ended after 10 s even while the voters were at work on it, and an operator cannot give it a longer timeout.
3. A roll call needs 2.5 s of unbroken answers, and had 8 s in all. Two stalls of the asking node used that up. It then listed everyone without such a run of answers
   as silent, itself included.

**Fix.** Voters already say when an answer waits for their disk. An offer now stands until 3 s after the last such word, and so does an operator's request, for up to a
minute. A roll call fails only after 8 s in which this node ran and heard no majority. What counts as proof of silence is unchanged, and so is the test.

**Cost.** None while a majority is missing from the start. If it is lost during a roll call, the refusal comes up to 4 s later.

**Tests.** `a_decree_passes_though_each_vote_takes_seconds_to_save` and `a_request_outwaits_slow_voters_but_not_missing_ones` in `core`, and
`silence::a_retirement_outlasts_stalls…` in the simulator's suite.
