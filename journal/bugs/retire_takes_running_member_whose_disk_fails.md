# A running member whose disk failed was retired without force

**Found by** an independent test, run by a model.

**How it showed.** `member retire` took a node in the state `read_only`, and its unsent write was stranded.

**Cause.** A storage failure drops the engine, and only the engine answered roll calls.

**Fix.** While it has no engine, the host answers a roll call that comes before a retirement. It takes its member from the identity file, so this holds too if the directory has not opened since the start. Such a call is marked in its ticket, which needs no new message. Other calls go unanswered, so that the node still loses its seat and confirms no `wait`.

**Cost.** A node whose disk never recovers must be stopped before it is retired. Both nodes must run this release.

**Test.** `a_running_member_whose_disk_fails_is_not_retired_without_force` in `crates/meshrow/tests/node/retiring.rs`.
