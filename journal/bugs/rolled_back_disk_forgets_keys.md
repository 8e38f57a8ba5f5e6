# A disk that was rolled back ran a keyed write again

Found by a model's reading of the code, and then staged on three nodes.

**How it showed.** A node confirmed a strict increment under an `Idempotency-Key`. Its disk went back to an earlier image. It stayed the member and fetched the write from its peers, and
the retry then added one more.

**Cause.** Keys were kept only on the node's own disk.

**Fix.** A keyed transaction carries a 64-bit hash of its key. A node that gets one of its own member's from a peer keeps the hash with its replies, and answers a repeat with 409, which says that
the write was committed. The hash travels as a dependency on time zero, which earlier releases take as met and pass on.

**Snapshots.** One brings only its last 4 MiB of transactions, and so only their keys. A node took one whenever that was quicker, from about 16 MB. A disk that lacks transactions of its own
member now replays its peers' logs for as long as those reach back, which is 64 MiB to 1 GiB. It may so start later.

**Beyond the logs.** Every node now lists the hashes of the fleet's latest 1,000,000 keys, and every snapshot carries the list. A node adds its donor's list to its own, or it would pass on one with holes.

| Option | Why it lost |
|---|---|
| Refuse unknown keys after such a snapshot | It refuses all new ones too. With a time limit, the wrong answer is back afterwards |
| Keep each member's latest 200,000 | 2 GB at 900 nodes, and a page for each member in each commit. One list takes 12 MB, and one row a commit |
| Collect the keys when the log is trimmed | Each snapshot would have to read up to 1 GiB of log for the rest |

If every one of 2,000 transactions a second has a key, the list reaches back 8 minutes. Its cost in CPU has not been measured.

**Beyond the list.** A retry of an older key still ran twice. Found by reading, and staged with filled lists. Each row of the list now ends with a time, so a snapshot says up to when keys may be missing.
If the disk may have lost writes from before then, it saves a reply under the empty key, and gives 409 for every key that it does not know. That lasts until its directory is emptied, since no later moment makes such a key safe.
We considered going by whether the two lists overlap, but merges reorder them. It costs 8 bytes for each commit with keys, and one more lookup for a new key. A full list of 0.4.0 has no times, so it counts as missing everything.
The test is `a_disk_that_was_rolled_back_beyond_the_list_of_keys_runs_no_key_that_it_cannot_judge`.

**Clones.** A cloned directory answers with the keys that its original had used. That stays: it holds those writes, so running them again would be wrong, and a directory that has only moved cannot be told from it.

**Cost.** About 18 bytes for each keyed write, to the whole fleet, and one more lookup for a new key.

**Tests.** `a_disk_that_was_rolled_back_learns_its_keys_with_the_writes_that_it_had_lost` in the disk's suite, and `retries` in the node's, where
`a_disk_that_was_rolled_back_beyond_the_logs_learns_all_its_keys_from_a_snapshot` fails without the list.
With the replay taken out, `a_disk_that_was_rolled_back_learns_all_its_keys_though_a_snapshot_would_be_quicker` fails, because the node takes a snapshot.
At first the test of a snapshot passed unfixed in 5 of 40 runs on a busy machine: the disk came back before a peer had cut its log, and pulled the early key before it needed the snapshot. The tests now wait for both peers' cuts.
