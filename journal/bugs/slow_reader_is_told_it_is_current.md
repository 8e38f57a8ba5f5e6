# A subscriber that was 24 s behind was never told so

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** A reader that took 50 ms for each step fell ever further behind. No boundary had `behind`, and the Rust
client's `behind()` was `None`.

**Cause.** `behind` is worked out when a line is written, and the line then waited in the reader's own socket buffer. Nothing in
it told its age.

**Fix.** Each boundary and `eoq` has `sent`, the seconds since the reply began, from which any client can tell how long the line
has waited without a common clock. The Rust client does so, and also counts the time that a step takes to apply.

A client that looks only at `behind` still cannot see the time spent in its own buffer, and the node cannot see it either. We
measured the receive window that such a reader advertises on Linux: it stayed at 65,536 bytes while 113,000 bytes, or 33 s of
reading, were waiting. A smaller send buffer does not help, since the lines have left it.

**Cost.** About 14 bytes on each boundary, and a new field in two variants of `QueryEvent`.

**Test.** `a_reader_is_behind_by_the_time_that_its_lines_have_waited` in `crates/client/tests/subscriptions.rs`.

**Still open** for a client that reads only `behind`. An independent attempt to break the fix, run by a model, judged that `sent` narrows the promise
and does not keep it. `known_issue_that_a_slow_reader_is_told_that_it_is_current` shows that, and is expected to fail.
