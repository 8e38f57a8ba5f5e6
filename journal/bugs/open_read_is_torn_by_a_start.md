# An open read of the file got "database disk image is malformed"

**Found by** an independent test, run by a model, which saw the error three times. We found two causes by reading, and staged both. Some hundreds of kills at random system calls of a stop did not show it, so we cannot be sure which one that test met.

**Causes.**

- A stop emptied the WAL, and then gave it one byte. After a kill between the two, new reads did without a WAL. The next start waited for those only if no other connection was open, and its checkpoints then tore them.
- A repair made new reads fail, but rewrote the WAL and the file under those that were open. Such a read could also have got wrong rows.

**Fix.** The WAL is cut to one byte in one step. A start also waits for any read without the WAL that it can see. A repair waits for every open read of another program, and health says so.

**Tests.** `a_read_stays_whole_after_a_stop_that_was_killed_as_it_emptied_the_wal` and `a_read_stays_whole_while_the_node_repairs_the_wal`.

**Cost.** A program that never ends its read keeps a damaged node from coming back. A plain restart does not wait.

**An idle connection** counts as a read if it has neither the node's WAL nor its index, as an independent test showed. The node cannot tell them apart, so health says that the program must close the file.
