# A clean stop locked out readers of the node's group

**Found by** an independent test of file readers, run by a model.

**How it showed.** After a clean stop, another user's program got "attempt to write a readonly database". If it could write to the directory, it made a WAL and an index of its own, and the node then could not start.

**Cause.** The node's last connection deleted both files, and SQLite needs them to read a file in WAL mode.

**Fix.** A stop leaves both. From format 4 on, [a closed file needs neither](../second-names.md), in case another program deletes them. A start replaces an index or an empty WAL that it may not write to, once no program has them open.

**Tests.** `crates/meshrow/tests/node/outside/users.rs`.
