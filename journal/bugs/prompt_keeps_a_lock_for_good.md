# A command that read the terminal kept its lock for good

**Found by** an independent test, run by a model, on real processes.

**How it showed.** Neither Ctrl-C, SIGTERM nor a logout ended it.

**Cause.** Its group was in the background, so the kernel stopped it, and signals stayed pending.

**Fix.** The [guard](../command-guard.md) starts a session, in which a read stops nothing. SIGCONT follows each signal that asks for an end.

**Test.** `commands::locks::a_command_that_reads_the_terminal_ends_with_an_answer_ctrl_c_or_a_hangup`.
