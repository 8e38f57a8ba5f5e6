# A migration that passed after its node was killed lost one of that node's updates

The manual had stated this limit. An independent test that checked recorded histories, run by a model, showed it.

**How it showed.** A node was killed during the vote on a transaction with DDL and `SET n = n + 1`. It restarted cut off, and took a plain `SET n = n + 1`. The
decree passed later, and `n` had risen by one.

**Cause.** The fence that keeps a node's writes in series with its migration lived in memory, and only as long as the request.

**Fix.** Before the voters hear of a migration with rows, it is noted in the file `undecided`. The fence stays up after a timeout, a client that leaves
or a restart. It comes down once the node's schema has moved on, or the node has had a decree passed that changes nothing. That decree takes the migration's
number or a later one, so the migration has then been applied or can never pass. A file that cannot be read raises a fence too.

**What was set aside.** Asking a majority whether it has accepted anything. One voter outside that majority may have, and the next proposer can still finish its value.

**Cost.** One more synced file for each migration with rows. A node that is cut off during its own vote refuses [all writes](write_during_vote_shows_after_migration.md) until it reaches the voters.

**Tests.** `a_node_that_is_killed_during_its_vote_refuses_writes_until_it_knows` in the PostgreSQL suite, and
`an_offered_migration_fences_writes_across_restarts_until_it_is_settled` in the disk's.
