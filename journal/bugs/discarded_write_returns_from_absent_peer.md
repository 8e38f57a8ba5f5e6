# A write that was discarded "for good" returned from an absent member

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Two nodes were cut off, and both held a `DELETE`. One was killed. The other was retired, returned, and discarded the write. When the first started again, every node lost the row.

**Cause.** The fleet keeps whatever a remaining member holds of a retired member's writes, since it may be a strict write's last copy. A write is listed as stranded before a seal has shown that nobody holds it,
and a discard touches only one node's list. The manual promised more.

**Fix.** A discard is refused until a seal has left the write out, and names the members that the seal waits for. It is then a decree, so that no other node lists or replays the write.

A run that the fleet never heard of is in no seal, and a wrong clock may have stamped it far ahead. It counts as left out once a seal has passed the start of the node that lists it.
An idle fleet makes no seal, so the discard asks for one with `Reopen`. It does so only while none is awaited, since repeated requests would otherwise void the reports for ever.

| Tried | Why it lost |
|---|---|
| Discard at once, and count those that may still arrive. The third release did | A warning is no fix |
| A decree that drops the write before the seal | It takes the write from a member that has shown it to readers, and may have built on it |
| The refusal alone | A second retired disk lists the write again, and a replay there revives it |

**Cost.** The list stands for as long as any member is down. After damage, the node's own former member must be retired first.

**Tests.** In `stranded`: `a_replay_and_a_discard_are_refused_while_an_absent_member_may_bring_the_write`, `a_discard_also_holds_for_a_disk_that_returns_with_the_write_afterwards` and
`an_idle_fleet_seals_for_the_discard_of_a_run_that_it_never_heard_of`. Each fails without its part.
