# Costs that follow the file's size

**In short.** Some of a node's costs grow with its file, which matters at 50M rows. The worst was that every start read the whole file. A node now reads only the pages that a crash could have torn, and checks the others when it uses them. With the file in memory, it starts in about a second.

## The problem

The next fleet has 50M rows. A start read every page, which took 60 s for 40M rows on a capped disk, and nobody had run a node whose file was larger than its memory.

## The costs

One node had four cores of a busy Xeon, and its files in memory. Each figure is from one run unless it is a range, so CPU times are the ones to trust.

| | 4M rows | 50M rows |
|---|---|---|
| `data.db`; the log | 0.8; 0.2 GB | 9.7; 1.3 GB |
| A start that reads every page: until it answers; CPU | 0.4; 0.4 s, with an empty log | 1.6 to 1.8; 3.5 to 4.0 s |
| A start that does not, after a stop | 0.3; 0.2 s, with an empty log | 0.9 to 1.0; 0.9 to 1.0 s |
| The same after a kill under 6,000 rows a second | | 1.0 to 1.2; 1.1 to 1.2 s |
| The scrub that follows | 0.6 to 0.9 s, from a disk | 2.9 to 3.6 s |
| Memory besides the file's pages, just after a start | 21 MB | 157 to 199 MB, and 255 before |
| The digest, CPU | 1.7 s | 22 s |
| `verify`, CPU | 11 s | 214 s |
| A backup, CPU | | 40 s |
| One pass of the audit, by its fixed pace | 35 min | 7 h |
| An empty node joins | | 56 s: 4 to find a donor, and 51 to fetch |

The join misses its target of 49 s. Its donor used 50 s of CPU, and we did not find out whether that or the busy machine set the pace.

## A start that reads little

| Option | Verdict |
|---|---|
| Read every page, on more threads | The disk is the limit |
| Read nothing, and mend a torn page when it is met | A checkpoint could build a patch on a torn page, after which no repair would work |
| Ask whether the machine has booted | A failed sync loses pages with no boot |
| **Read the pages that a journal or the WAL names, and take the rest from `data.db-checksums`** | Chosen. The seal proves the whole list, and each page is checked against it when it is used |

If the list does not add up, or any first page is of a later commit, the node reads everything as before. So it does after any failure, and for a file of up to 128 MiB.
With a cold cache and 4M rows it answered after 0.36 s and 153 MB, against 1.04 s and 798 MB. Those 153 include the scrub's first reads, and the kernel's reading around faults.

Other programs check nothing, so after a crash the fence stays up until the scrub has ended. At first a stop lowered it sooner. A test then saw a flipped value: the scrub had found it,
and the node had closed the file to read it again.

## A file twice the size of memory

A node with 4M rows and a limit of 400 MB got 5,000 of the workload's reads a second. Its disk read 8 MiB ahead, and Linux does that around each fault in a map.
In 60 s it read 48 GB for 10,000 faults, and answered too few reads to time.

The file's map now reads nothing ahead. A connection that takes eight nearby pages in a row asks for the next ones itself.
A test shows that 40 cold lookups read under 4 MiB.

`experiments/page-cache/cramped` repeated the run at commit 11c2e952, once, on a virtual machine of eight cores. It has not been run with 50M rows.

| ms | Reads' p99; longest | Acknowledgements' p99 |
|---|---|---|
| Memory to spare, 6,000 rows/s | 1.3; 5 | 5 |
| 392 MB, no writes | 0.7; 3 | |
| 392 MB, 6,000 rows/s | 2.5; 43 | **107** |

Under the limit a cold start took 0.14 s, and the digest 3.7 s. The slow acknowledgements were not traced.

## Other changes

- Each still copied every page's checksum on the writer's thread, which takes about 60 ms at 50M rows. That was paid for each large transaction, index, snapshot and scrub. The still's own thread now does it.
- The table of checksums doubled as it grew, and so took 168 MB for 95 MB of entries. It now grows by eighths.

## What still follows the size

1. **A start reads the whole log,** which is a quarter of the file and at most 1.25 GiB. On a cold disk of 125 MB/s that is 10 s. An index beside each sealed segment would end that, and comes first.
2. **After a power cut a start reads every page that the journals name,** and they last until they have 1 GiB. Under steady writes that can be most of the file. Journals that end after a minute would bound it, at the price of more disk writes.
3. The table of checksums takes 1% of the file, and counts towards the memory budget. Three of its five numbers matter only for pages that have changed lately.
4. `verify` and backups check every B-tree on one thread, and the digest holds a read open while it runs.
5. After two indexes were built on 50M rows, the journals briefly took 2.8 GB.

## A stop just after a checkpoint

The test of the quick start failed now and then, since the node had read the whole file after a clean stop. The
file of checksums had been written again at the start, which showed that the saved ones were wrong. A stop saved them
and then removed the two pages of padding that a checkpoint leaves. It now saves them again after that.
