# Ctrl-Z gave a lock two holders

**Found by** [an independent reading](../independent-checks.md), and shown on real processes.

**How it showed.** SIGTSTP stopped `meshrow lock`, and so its renewals. Its command has a process group of its own, and ran on. After the TTL a second command ran beside it.

**Fix.** The signal is caught, and does nothing. To pass it on would let the command resume before the lock is known to be lost. SIGSTOP cannot be caught, and counts as a frozen machine, for which there is the fencing number.

**A second way.** If somebody had created `meshrow_locks` by hand as a plain table, both sides of a partition got the lock. The command now looks at the table first, and refuses.

**Tests.** `linearizable::ctrl_z_does_not_take_a_lock_from_its_running_command` and `linearizable::no_lock_is_taken_in_a_plain_table`.
