# A disk that is replaced by a copy of a peer refuses new keys

**Found by** an independent test, run by a model. It came with 36625aef.

**How it showed.** Six nodes took 180,000 keyed writes each, and a seventh 1,300,000. One of the six then started from a copy of another's directory, and gave 409 to every new idempotency key.

**Cause.** A disk that has keys of its own refuses unknown keys if the fleet has dropped some of its name. The donor's keys count as its own.

**Fix.** A directory that finds itself copied notes the name that it last ran under. If its next member has another name, it counts as an empty disk. A copy under the same name is judged as before.

**Cost.** Like an empty disk, a peer's copy [runs a key again that the whole fleet has dropped](rollback_as_new_member_forgets_keys.md). No node can take new keys and refuse that one. A copy that has lost its `identity` file cannot tell whose it is, and so refuses.

**Tests.** `a_copy_of_a_peer_takes_new_keys_though_the_fleet_has_dropped_some_of_its_name`, and `a_nodes_own_old_copy_refuses_a_dropped_key_if_it_lacks_the_oldest_that_is_listed` for the refusal.
