# Figures of 0.5.0

These tables stood in the manual of 0.5.0. [The manual](../docs/performance.md) has today's figures.

The targets are for [an edge host's workload](../docs/internals/benchmark.md#the-workload): 900 nodes in 60 regions, with 4M rows on each and 6,000 row changes a second. The main aim is that small writes keep a p99 lag of 250 ms, and reads never wait, through [every kind of trouble](../docs/internals/benchmark.md#the-bad-hour). **That aim is missed in bursts on 900 nodes, beside large writes, and whenever nodes are short of CPU.**

*Lag* runs from when a write was due until another node can read it. *Excess* is lag less the network's delay between those two nodes. That delay alone is about 133 ms at p99.

Each table names the release that it measured. Unless it says otherwise, 0.4.0 is commit c2e3777, for which [the journal](figures-of-0.4.0.md) has each run and the cause of each miss. A range covers all runs, and **bold** figures miss their target. Every run of 0.4.0 and 0.5.0 in these tables passed the benchmark's checks.

## 900 nodes

| Measure | Target | 0.4.0 |
|---|---|---|
| Small writes' p99 lag in calm, ms | 250 | 154 |
| Beside an update or delete of 1M rows, a new index or a retry loop | 250 | 156–210 |
| As a region returns, or 50 nodes join | 250 | 151–156 |
| In bursts of about 60,000 rows/s | 250 | **2,376–5,943** |
| Excess in calm, p50, ms | 6 | **11** |
| Excess in calm, p99, ms | 15 | **51** |
| With 1% of packets lost | 20 | **36** |
| After 5% of the nodes are killed | 30 | **42** |
| Longest acknowledgement beside 1M rows or an index, ms | 150 | **197–790** |
| Longest read, ms | 50 | **370** |
| 50 empty nodes join, s | 12 | 11.1 |
| Bytes that the median node receives for a row | 70 | 64 |
| Most memory on any node, MB | 256 | **313** |

**Method.** One run, on 226 virtual machines of eight cores, with four nodes on each and modelled delays. The machines' hosts held back CPU, so even bare datagrams had a p99 excess of 25 ms. [The journal](bad-hour-again.md) has every phase, and [`experiments/machines`](../experiments/machines/README.md) the commands.

## On one machine

The next four tables are from virtual machines with 32 AMD EPYC cores and one disk.

### Calm, on 60 nodes

| Measure | Target | 0.4.0 | 0.3.0 | First version, dc5ddcc |
|---|---|---|---|---|
| p99 lag, ms | 250 | 137–142 | 131–159 | 233–326 |
| Excess, p50, ms | 6 | **4.0–8.5** | 4.5–11 | 49–85 |
| Excess, p99, ms | 15 | **7.4–39** | 8.8–120 | 194–297 |
| After 5% of the nodes are killed | 30 | 7.0–15 | 8.1–36 | 193–222 |
| CPU for a row change, µs | | 45–53 | 49–55 | 59–69 |

The programs ran in turn, with the seeds 73211 to 73213. The files were in memory. Each program's highest excess is from a run in which the host held back much CPU.

```sh
meshrow bench --nodes 60 --regions 30 --read-rate 100 --duration 20 --fault 12:kill:5% --digests
```

### The bad hour, on six nodes

Both programs ran in turn, three times each. The machine's host held back under 3 s of CPU in each run. When it held back much, [0.4.0's writes and reads were up to 21 s late](figures-of-0.4.0.md#the-bad-hour).

| Measure | Target | 0.5.0 | 0.4.0 |
|---|---|---|---|
| Small writes' p99 lag in calm, ms | 250 | 118 | 118 |
| In a burst of 60,000 rows/s | 250 | 139–143 | 136–142 |
| As a node dies in such a burst | 250 | 143–188 | 139–161 |
| Beside an update of 1M rows | 250 | **253–294** | 227–281 |
| Beside a delete of 1M rows | 250 | **242–272** | 196–262 |
| Beside a new index | 250 | 153–174 | 134–195 |
| Beside a retry loop | 250 | **139–731** | 142–214 |
| Longest acknowledgement beside 1M rows or an index, ms | 150 | **200–273** | 163–188 |
| The update is everywhere, against SQLite alone | 2× | **5.9–6.6×** | 5.0–5.1× |
| p99 of 20,000 reads/s in calm, ms | 2 | 1.1–1.3 | 1.0–1.1 |
| In the worst phase | 2 | **100–176** | 77–327 |
| Longest read, ms | 50 | **175–268** | 126–391 |
| Three sides match after 1.5M conflicting changes, s | 10 | **11.9–12.8** | 9.8–11.8 |
| Most memory, MB | 256 | **294–329** | 237–294 |

The commits were bf15693c and 82a0eecc. Each node had two cores, and the one that answered the reads had three.

```sh
F="--nodes 6 --regions 3 --rows 4M --keep keep --digests --settle 100"
meshrow bench bad-hour $F --seed 73211 --node-cores 2,3,2 --gap 1.5M --beside-sqlite \
  --observe fra,iad,sin --read-nodes 1 --read-rate 20k
```

### Three hours behind

| Who returns, 65M changes behind | Matches after, s | Healthy nodes' p99 lag, ms | Sent, MB |
|---|---|---|---|
| One node of three | 13.8–15.1 | 58–61 | 263 |
| A region with two of four nodes, files in memory | 18.2–19.7 | 21–44 | 1,140 |

Each row has three runs of 0.5.0, at commit 186ea863.

```sh
G="--rows 4M --gap 65M --seed 7 --digests --node-cores 2 --back-at 8 --duration 45 --settle 60 --no-strict"
meshrow bench behind --nodes 3 --regions 3 $G
meshrow bench region --nodes 4 --regions 2 $G
```

### Rates and costs

| Measure | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|
| p99 lag in 30 s of 100,000 rows/s, s | 0.25 | **8.4** | 46 |
| Rows a second that the fleet took then | 100,000 | **84,000** | 40,000 |
| CPU for a node's own row at 20,000 rows/s, µs | 25 | **48** | 71 |
| CPU for a peer's row at 6,000 rows/s, µs | 35 | **52** | 58 |
| The same on a saturated node, µs | 8 | **8.7** | 18 |
| CPU for a read, µs | 35 | **68** | 97 |
| Bytes received for a row change | 70 | 68 | 67 |
| Disk writes for a row change, KB | 2 | **2.9** | 2.9 |
| Rate of one-row writes against PostgreSQL's, 1 client | 1× | **0.86×** | 0.67× |
| With 16 clients | 2× | **0.83×** | 0.95× |
| With 128 clients | 2× | **0.69×** | 0.67× |
| p99 excess on 60 nodes with 1% of packets lost, ms | 20 | **24** | 13 |

Each figure is from one run, and most of 0.3.0's are from another machine of the same size. [The journal](figures-of-0.4.0.md#single-runs) has the commands.

## Earlier commits

These were not measured again on c2e3777, and many ran on a busy machine. Each link gives the method.

| Measure | Target | Last measured |
|---|---|---|
| [Well-indexed rows of 1 KB a second](past-runs.md#six-nodes) | 50,000 | **under 30,000** |
| [Importing 4M rows](loading.md#the-result), s | 15 | **19–26** |
| [p99 acknowledgement on an imitated disk of 3,000 operations a second](capped-disk.md#the-nodes-own-thread-on-a-quiet-machine), ms | 25 | **31–34** |
| [Ready after a crash](figures-of-0.4.0.md#a-rehearsal-on-nine-nodes), s | 2 | 0.7 |
| [An empty node joins, with 50M rows](file-size.md#the-costs), s | 49 | **56** |
| [Two halves match after 65M changes](catch-up-timelines.md#old-against-new), s | 10 | **22–37** |
| [p99 excess within one half meanwhile](calm-reunions.md#old-against-new), ms | 50 | **167–263** |
| [CPU after a member has been away for 17 hours](absence.md#whole-nodes), against the usual | 1.2× after a week | 1.1–1.2× |
| [Simulated: p99 excess on 3,000 nodes](fleet-size.md#from-100-to-3000-nodes), ms | 25 | 10 |
| [Simulated: a transaction of 220 MB reaches 60 regions](calm-reunions.md#at-larger-sizes), s | 8.9 | 6.1 |
