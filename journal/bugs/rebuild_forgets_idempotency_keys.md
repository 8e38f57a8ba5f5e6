# After a rebuild a keyed retry ran twice

**Found by** an independent test of storage, run by a model.

**How it showed.** A keyed deposit left the log, `data.db` was damaged and rebuilt from a peer, and the retry deposited again.

**Cause.** No peer has a node's keys, and a rebuild took them back only from the log. It also dropped the keys of writes that it stranded.

**Fix.** Before each cut of the log, new replies are copied into `replies.db`, each with a checksum. A rebuild takes replies from the log, from an
old file that is sound, and from that copy. From a damaged file it takes only the keys that it still lacks, and their retries get 409. That
covers keys from before an upgrade, and those that left the log on a full disk.

Reading the damaged table alone would have been simpler, but a ruined file would still have forgotten every key.

**Cost.** One more file, of up to 200,000 short replies, written beside the cut and not on a write's way.

**Test.** `a_retry_does_not_run_again_after_a_rebuild_though_its_write_had_left_the_log`.
