# A moved node's schema change showed before its earlier writes

**Found by** an independent test that checked recorded histories, run by a model.

**How it showed.** A node had 100 acknowledged writes still on their way when its directory was copied to a new disk. It joined as a new member, and got a schema change.
Peers showed that change with 4 of the writes.

**Cause.** A schema change followed the writes of its node's member, and the earlier ones were made under another id.

**Fix.** It also follows the start of the node's run, if an older write is not yet sealed. A copy's first start follows all that its directory came with.

**Cost.** A schema change on a node that has just started waits until most voters hold that start.

**Test.** `ledger::tests::migrations::a_schema_change_follows_what_its_directory_wrote_as_another_member`.
