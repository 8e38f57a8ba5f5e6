# A disk that moved twice cast itself out while its peers were fetching its writes

**Found by** an independent test of the core, run by a model.

**How it showed.** A node behind a thin link had two unsent transactions of 6 MB. It booted at a new address, joined as a new member, took one more write, and
moved again. After 8 s it took a peer's tables, and stranded all three writes.

**Cause.** The peers lacked its second member's start, which waited for the backlog. [The earlier fix](copied_directory_drops_its_backlog.md) saw a backlog only in
more than 64 missing transactions, whatever their size, and never in a retired member's. So it took the wait for a refusal.

**Fix.** A backlog is now anything that the disk came with and a peer has yet to fetch, so there is no threshold. And a member's first start never counts as
refused, since only a later one can be frozen.

**Test.** `holders::a_directory_that_moves_twice_waits_for_peers_that_pull_a_few_large_writes`, in the simulator's suite. It fails without the fix.
