# A subscriber that was 24 s behind was never told so

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** A reader that took 50 ms for each step fell ever further behind. No boundary had `behind`, and the Rust
client's `behind()` was `None`.

**Cause.** `behind` is worked out when a line is written, and the line then waited in the reader's own socket buffer. Nothing in
it told its age.

**A first fix** gave each boundary `sent`, from which a client can tell how long the line has waited. The Rust client does so. A client that read only `behind` was still misled.
We had held that the node cannot see the reader's buffer, since the receive window stayed at 65,536 bytes while 113,000 were waiting.

**Fix.** Linux does tell how much a socket on the same machine has left unread, through the interface that `ss` uses. The node asks at most every 50 ms, and only after it has written rows or changes.
Once a line has waited for 100 ms, it leaves boundaries out until the reader has caught up, so steps merge. It still sends one a second, whose `behind` counts the wait.
In the finder's case, the oldest rows that were called current are now 0.7 s old. For a reader that is five times too slow at each change, they are 2.8 s old.
Two faults of this fix were mended later: [its cost](paused_subscribers_slow_all_reads.md) and [its hasty recovery](steady_slow_reader_is_told_current_again.md).

| Considered | Why it lost |
|---|---|
| Only add the wait to `behind` | That word queues behind the very lines that it is about |
| Hold back the changes too | A short pause would overrun the changes that the node keeps, and the reader would have to start over |

**Cost.** Up to two questions to the kernel every 50 ms for each busy stream with boundaries. The node needs a netlink socket, and logs a warning if it may not have one.
The manual's sum of `sent` and `behind` can now count a wait twice, so it is an upper bound.

**Tests.** `a_reader_that_is_slow_at_each_step_gets_larger_steps_and_keeps_up` and `a_reader_that_is_slow_at_each_change_is_told_that_it_is_behind` in the node's suite, and
`a_reader_is_behind_by_the_time_that_its_lines_have_waited` in the client's.

**Still open** for lines that were written before the reader slowed down, and for buffers that the node cannot see. [Neither has a fix](../limits-of-the-design.md#a-subscriber-reads-slowly).
`known_issue_that_a_slow_reader_is_told_that_it_is_current` shows the first, and is expected to fail.
