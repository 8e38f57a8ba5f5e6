# The journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and why one option won. Read the entry on a part before you change that part. An entry describes the code of its day, while [the manual](../docs/README.md) describes today's. Some entries end with an appendix of exact rules and timeouts, for look-up.

## The main decisions

These shape everything else, so start here.

| Problem | Choice | Price |
|---|---|---|
| Two nodes edit one row | [The later stamp wins, cell by cell](merge-rule.md) | No `UNIQUE`, foreign keys or exact counters |
| A node may be away for any time, so a tombstone's age proves nothing | [Prune only once every member has reported](sealing.md) | One absent member holds pruning back |
| Schema changes cannot be merged | [Up to seven voters agree on each, by Paxos](decrees.md) | A cut-off node refuses them |
| Random gossip crosses oceans several times | [Send each write through regional relays, by three routes at once](three-planes.md) | Spare copies between regions |
| In TCP, one lost packet holds up all later ones | [Send small writes by UDP](datagrams.md) | We must resend lost ones ourselves |
| Syncing SQLite's pages writes kilobytes for each row | [Sync a log of transactions, and only the changed bytes of pages](durability.md) | The file needs a repair after a power cut |
| Every node applies every row, and SQL is too slow for that | [Edit SQLite's pages directly](page-editor.md) | A second writer of SQLite's format |
| A large statement stops SQLite's only writer | [Run it on a private copy, and show it in one step](large-work.md) | Free disk, and a slower large statement |
| One client's flood delays everyone | [Share the writer by cost, and slow the heaviest clients](fair-by-cost.md) | Bulk work yields to small writes |
| Replaying hours of changes takes too long | [Send each changed row once, and merge it](reunions.md) | Both nodes spend much CPU for some seconds |
| A disk that was rolled back looks intact | [After a boot, answer only once peers have vouched](starting.md) | A machine that boots in a cut-off region must wait |
| One image among stale voters looks like a power cut | [Leave one starting voter out of the count](one-more-voter.md) | After a power cut, one more voter must return |
| A key that a node does not know may have run on a disk that is gone | [Run it only if it is younger than the node's memory](key-memory.md) | A replaced disk refuses keys without a time for a day |
| Two nodes can list one stranded write | [Name it in its replay, and keep that in the fleet state](replay-record.md) | Not even force passes an absent member |
| PostgreSQL and SQLite read the same SQL differently | [Translate each statement, or refuse it](one-translator.md) | Only a part of PostgreSQL's dialect works |

## The journal's words

Entries use the code's words as well as [the manual's](../docs/glossary.md). [Names](names.md) translates those that the code has since dropped.

| Word | Meaning |
|---|---|
| Draft | A private copy of the file, in which a snapshot is being merged |
| Effect | One row change of a transaction |
| Engine, writer | [A node's two main parts](../docs/internals/architecture.md): the protocol, and the thread that commits |
| Excess | A write's lag, less the network's own delay |
| Fork | A fleet's split. In entries about storage, what the code now calls a [shadow](../docs/internals/architecture.md#words-in-the-code). Those entries also say *seal* for an imprint, and *fence* for a barricade or a lockout |
| Frame | One page in SQLite's write-ahead log, the WAL. In entries about the network, one message |
| Image | An old copy of a disk. In entries about catching up, a snapshot |
| Larkspan | [The benchmark's workload](../docs/internals/benchmark.md#the-workload) |
| Ledger, marker, summary | Fleet state, tombstone, version vector |
| Probe | A small program that finds the hardware's limit for one job |
| Run | A node's life from a start to a stop. In entries about storage, a sorted list of row versions |
| Still | A read-only view of the file's pages at one moment |
| Second release, third release | 0.2.0, 0.3.0 |

## Every entry

Within a row, later entries build on earlier ones or replace them, so **read the last one first**.

### Replication

| Question | Entries |
|---|---|
| What do we take from other systems? | [Prior art](prior-art.md) |
| Which write wins? | [Merge rule](merge-rule.md), [Clocks](clocks.md), [SQL's time](sql-time.md), [Deletes](deletes.md) |
| When may a tombstone go? | [Sealing](sealing.md), [Absence](absence.md), [Short reports](short-reports.md) |
| How does a write reach every node? | [Broadcast](broadcast.md), [Three planes](three-planes.md), [Mending](mending.md), [Bad links](full-links.md), [What keeps a thin link full](thin-links-in-large-fleets.md), [False jams](false-jams.md) |
| TCP, QUIC or UDP? | [Transport](transport.md), [Datagrams](datagrams.md), [Narrow paths](narrow-paths.md), [Lossy or full](lossy-or-full.md), [A delay that is not our queue](wandering-delay.md) |
| How does a node catch up? | [Catch-up](catch-up.md), [Jams](jams.md), [Slow replay](slow-replay.md), [Slow sources](slow-sources.md), [Late joiners](late-joiners.md), [Crowds](crowds.md), [Short cuts](short-cuts.md) |
| How does much data cross regions? | [Parallel transfer](parallel-transfer.md), [Swarm](swarm.md) |
| How do the sides of a partition merge? | [Merging](merging.md), [Backlog](backlog.md), [Reunions](reunions.md), [Merging in step](merging-in-step.md), [Calm reunions](calm-reunions.md), [Timelines](catch-up-timelines.md), [What keeps it slow](queue-and-merge.md) |
| What does a token prove? | [Acknowledgements](acknowledgements.md), [Positions](positions.md), [Deputies](deputies.md) |

### Members

| Question | Entries |
|---|---|
| How do voters agree? | [Decrees](decrees.md) |
| How does a claim get one winner? | [Linearizable tables](linearizable.md), [Terms and decrees](terms-and-decrees.md), [Frame bounds](frame-bounds.md), [One write path](one-write-path.md), [Footprints](footprints.md), [One judge of keys](one-judge-of-keys.md), [Unique keys](unique-keys.md), [Mixed claims](mixed-claims.md) |
| How does a machine read without being a member? | [Followers](followers.md) |
| How do members come and go? | [Admission](admission.md), [Eviction](eviction.md), [Churn](churn.md), [Members that wait](members-that-wait.md), [Judging each death once](judging-once.md) |
| What if a disk was rolled back or cloned? | [Doubles](doubles.md), [Starting](starting.md), [A boot of all](boot-of-all.md) |

### Storage

| Question | Entries |
|---|---|
| What survives a power cut? | [Durability](durability.md), [Log](log.md) |
| How can other programs read the file? | [File safety](file-safety.md), [Second names](second-names.md) |
| What if the disk is damaged, full or slow? | [Damage](damage.md), [Audit](audit.md), [Disk use](disk-use.md), [Capped disk](capped-disk.md), [Keeping evidence](keeping-evidence.md) |
| What if the file is larger than memory? | [Cold files](cold-files.md) |
| What does a peer's row cost? | [Versions](versions.md), [Write path](write-path.md), [Writer](writer.md), [Page editor](page-editor.md), [Applier](applier.md), [Burst](burst.md), [Signposts](signposts.md), [Sustained rate](sustained-rate.md), [Last tenth](last-tenth.md), [Publisher](publisher.md), [Storm](storm.md), [Lanes](lanes.md) |
| What does a node's own row cost? | [Origin](origin.md), [By key](by-key.md), [Commit cost](commit-cost.md), [Own writes](own-writes.md), [Expressions by key](expressions-by-key.md), [Evaluation](evaluation.md), [Real rates](real-rates.md), [Long runs](long-runs.md), [Crowds of writers](crowds-of-writers.md) |
| How does an import know what a file means? | [Two readings](two-readings.md) |
| How long does a load take? | [Loading](loading.md) |
| How do everyday statements and files fare? | [Daily use](daily-use.md) |
| How do small writes pass large ones? | [Slow statements](slow-statements.md), [Passing](passing.md), [Large work](large-work.md), [Waits](waits.md), [Previews](previews.md), [Passing beside peers](passing-beside-peers.md) |

### Clients

| Question | Entries |
|---|---|
| Which schemas can replicate? | [Schema rules](schema-rules.md), [Poison](poison.md), [Views](views.md), [Changing columns](changing-columns.md) |
| How do reads stay quick? | [Client threads](client-threads.md), [Quick reads](quick-reads.md), [Short of cores](short-of-cores.md) |
| What stops one client from hurting the rest? | [Budgets](budgets.md), [Grants](grants.md), [Overload](overload.md), [Fair by cost](fair-by-cost.md) |
| How do PostgreSQL clients work? | [Transactions](postgres-transactions.md), [Running once](running-once.md), [Dialect](postgres-dialect.md), [One translator](one-translator.md), [SQLite's own faults](sqlite-faults.md), [Ignored clauses](ignored-clauses.md), [Tools](tools.md) |
| How do live queries work? | [Live queries](live-queries.md), [Incremental subscriptions](incremental-subscriptions.md), [Many subscriptions](many-subscriptions.md) |
| What do thousands of tables or of strict writes cost? | [Many tables](many-tables.md), [Waiting strict writes](waiting-strict-writes.md) |
| How do rows become files and names? | [Templates and DNS](templates-and-dns.md), [Exact files](exact-files.md), [A guard for commands](command-guard.md) |
| How do rows go by themselves? | [Leases and expiry](leases.md), [The node's own jobs](own-jobs.md) |
| How do undo and dumps work? | [History](history.md), [Undo](undo.md), [Dumps](dumps.md), [Undo keeps what stands](undo-keeps-what-stands.md) |
| How does an operator see trouble? | [Verdict](verdict.md), [Monitoring](monitoring.md), [Who lags](who-lags.md), [Bursts on 900 nodes](bursts-at-900.md), [3,000 members](three-thousand.md) |

### Testing and measuring

| Question | Entries |
|---|---|
| How do we find bugs? | [Simulator](simulator.md), [Replica](replica.md), [Checker](checker.md), [CI](ci.md), [Single failures](single-failures.md), [The tests of 0.5.0](older-tests.md) |
| What did reviews find? | [Assumptions](assumptions.md), [Hidden failures](hidden-failures.md), [Exceptions](exceptions.md), [Refused in 0.3.0](refused-in-0.3.0.md), [Checks of 0.4.0](checks-of-0.4.0.md), [Checks of 0.5.0](checks-of-0.5.0.md), [Checks of 0.6.0](checks-of-0.6.0.md), [Independent checks](independent-checks.md), [Checks before the release](release-checks.md), [Which limits are real](limits-of-the-design.md) |
| Can a newcomer learn from the manual? | [Manual](manual.md) |
| Which releases run side by side? | [Old releases](old-releases.md) |
| How is the code laid out? | [Names](names.md), [Layers](layers.md), [The store as five crates](store-crates.md) |
| How do we measure? | [Baseline](baseline.md), [Bad hour](bad-hour.md) |
| What happened on real machines? | [Separate machines](separate-machines.md), [Full size](full-size.md), [The bad hour at 900](bad-hour-at-900.md), [Overrun nodes](overrun.md), [The bad hour again](bad-hour-again.md), [Where the time goes](where-the-time-goes.md), [900 nodes again](nine-hundred-again.md) |
| How far does it scale? | [Fleet size](fleet-size.md), [File size](file-size.md) |
| What did each release measure? | [Past runs](past-runs.md), [Earlier figures](earlier-figures.md), [Figures of 0.4.0](figures-of-0.4.0.md), [of 0.5.0](figures-of-0.5.0.md) and [of 0.6.0](figures-of-0.6.0.md), [Cost of the fixes](cost-of-the-fixes.md), [Gains at the limits](gains-at-the-limits.md) |

[`bugs/`](bugs) has an account of each bug, with its cause, its fix and its test, and a list of [suspected faults](bugs/suspected.md). [`experiments/`](../experiments/README.md) has the code of the designs that lost.
