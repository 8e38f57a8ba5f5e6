# A repair showed readers an older state

**Found by** an independent test of storage, run by a model. Another, of clients and connectors, found the same in subscriptions.

**How it showed.** A bit flipped in `data.db-wal`. While the node replayed its log, an open connection read a deleted route with no error, and a
subscription sent it as an insert.

**Cause.** The repair went back to the last whole commit and had the WAL's index built again. The fence stops only new connections.
Subscriptions had readers of their own, which nothing withdrew.

**Fix.** The repair compares what it keeps with what the index has shown. If it must go back, it first makes the index unusable, and ends the WAL with a
commit that hides the file. The same connections read again after the replay. It also withdraws every reader in the process, whatever
error led to the repair. Subscriptions now use the node's readers, and check them after each snapshot.

Hiding the file after it is opened, as for a rebuild, would have left a gap in which the older state showed.

**Cost.** Other programs get `file is not a database` during such a replay.

**Tests.** The first two in `outside::setbacks`.
