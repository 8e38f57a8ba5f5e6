# After one rollback and one lost disk, a decree's number was used again, and its token still passed

**Found by** an independent test of membership, run by a model. The manual had listed the loss as a limit, but not the token.

**How it showed.** Two of three voters agreed on a table. One was rolled back and the other lost its disk. The next schema change took the same number, and the first one's token passed on a schema without its table.

**Cause.** The rolled-back voter trusted its disk once every other had answered or lost its own. A schema's token held only the decree's number.

**Fix.** A voter that is behind [its mark](known_rolled_back_disk.md) neither answers nor votes until it has the decrees that it had. One that has booted, and makes a majority with the voters that
have lost their disks, does not vote if it sees [a sign that it ran on](rolled_back_sole_voter_forks.md). So the fleet refuses to decide until an operator steps in.

Every token's checksum now covers its schema's decree. A first fix put the digest in a spare field, which tokens with rows do not have, and compared it only with the last 256 decrees.
The ledger now keeps [landmarks](fork_unnoticed_far_ahead.md), and a token whose schema is older than those gets `token_expired`. This holds for schema changes made in format 3.

**Still open** if there is no sign: the third voter lost power or was cut off, and got nothing that the rolled-back one wrote after its image. That is [a reboot beside a replaced disk](../doubles.md#the-decree-that-can-be-forgotten),
byte for byte. We wrote the rule that refuses there too. It brings back [a deadlock of an ordinary history](wait_for_voters_deadlock.md), and saves nothing, since the decree is on no disk.
So the number is used again, the fleet keeps one schema, and the lost change's token passes nowhere. The same goes for two rollbacks at once.

**Cost.** If one disk of three is replaced while a second voter loses power and the third is stopped or restarted, the second needs `--trust-disk` once.

**Tests.** `doubles::images::a_rolled_back_voter_does_not_help_to_use_a_lost_decrees_number_again` in the simulator, and
`the_token_of_a_forgotten_schema_change_never_passes_for_another_of_its_number` among the ledger's.
`known_issue_that_voter_uses_the_number_again_if_all_look_as_after_a_power_cut` is expected to fail, and shows what is open.
