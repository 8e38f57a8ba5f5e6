# No decree passed while every disk was slow

**Found by** a recorded check, run by a model.

**How it showed.** With syncs of about a second on seven voters, and a linearizable table, some migrations got no answer in 60 s.

**Wrong guess.** We blamed voters that closed the term. But a trace of every sync showed that the term lived throughout, while a voter saved one vote after another for 70 s.

**Cause.** A term's bundles keep a seal due, so each migration has a rival. A vote takes two syncs, and proposers gave each other only a second. Each ballot then cost every voter a save of its own, in a queue.

**Fix.**

- Votes that wait for the disk are saved as one.
- A voter times its saves. While they take over 0.5 s, it gives rivals four saves' time more, and its seals also give way to a first ballot. The second slowest of the last four saves counts, so one stall changes nothing.

| Migrations that passed | Before | Saved as one | With the longer waits too |
|---|---|---|---|
| Seven processes, syncs of 0.5 to 1.5 s | 19 of 26 | 18 of 18 | 18 of 18, in 15 to 34 s |
| The same, 0.75 to 2.25 s | Not run | 6 of 12 | 12 of 12, in 19 to 54 s |
| The simulator, syncs of up to 5 s | It always saved them as one | 16 of 24 | 24 of 24 |
| The same, up to 6 s | | 2 of 24 | 23 of 24 |

**What failed.** Counting the quicker of the last two saves passed only 16 of 24 at 5 s, and 3 of 24 at 6 s. One voter that has just had a quick save is enough to outbid the rest.

**What remains.** A proposer that is no voter times nothing, and keeps the usual waits. A claim waits 2 s for its outcome, so on such disks it gets `unknown_outcome`.

**Cost.** For four saves or a minute after its disk was slow, a voter waits up to 12 s longer for a rival, and up to 24 s longer before it finishes a dead proposer's decree.

**Tests.** `most_schema_changes_pass_within_a_minute_while_every_disk_is_slow` and `waiting_votes_are_saved_as_one_and_other_errands_stay`.
