# A moved directory cast itself out while its peers were fetching its writes

**Found by** independent tests of membership and of storage, each run by a model.

**How it showed.** A node wrote while cut off, rebooted, and was moved to a new disk. After 8 s it took a peer's tables, and stranded 387 of 400
transactions that its peers were still pulling. The same happened while they fetched its snapshot.

**Cause.** The gate took 8 s without a change in the peers' count of what they lack for a refusal. That count leaves out running origins, so it
stood still while they fetched the first run's backlog.

**Fix.** The node works out from a peer's summary what that peer needs next. The 8 s run only if that is a branch, or a start that the peer has all
it needs for and could have pulled. While the peer lacks what comes before the start, or needs a snapshot, the node waits for as long as it takes. The timer was also the
way out for a copy that holds a branch and can merge no snapshot. Such a copy now starts again when two donors' ledgers show the branch.

We first meant to restart the timer whenever a peer pulled anything. Peers pull live writes from a copy too, and pull a frozen start again
every 30 s, so a copy in a busy fleet would have waited for ever. And a peer that is installing a large snapshot pulls nothing.

**Tests.** `holders::a_moved_directory_waits_for_peers_that_pull_its_backlog_slowly` and `…_that_fetch_its_snapshot_slowly`, in the simulator's suite. Both fail without the fix.
