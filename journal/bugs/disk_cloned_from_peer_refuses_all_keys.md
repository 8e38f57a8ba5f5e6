# A disk that is replaced by a copy of a peer refuses new keys

**Found by** an independent test, run by a model. It came with 36625aef.

**How it showed.** Six nodes took 180,000 keyed writes each, and a seventh 1,300,000. One of the six then started from a copy of another's directory, and gave 409 to every new idempotency key.

**Cause.** A disk that has keys of its own refuses unknown keys if the fleet has dropped some of its name. The donor's keys count as its own.

**Still open.** No fix was tried. It must tell a peer's copy from an old copy of the node's own directory, which has to refuse. Nothing is lost or run twice, and the node takes keys again if it starts from an empty directory or a backup.

**Test.** `known_issue_a_copy_of_a_peer_refuses_new_keys_if_the_fleet_has_dropped_some_of_its_name`.
