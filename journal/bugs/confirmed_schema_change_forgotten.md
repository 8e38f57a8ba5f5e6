# After one rollback and one lost disk, a decree's number was used again, and its token still passed

**Found by** an independent test of membership, run by a model. The manual had listed the loss as a limit, but not the token.

**How it showed.** Two of three voters agreed on a table. One was rolled back and the other lost its disk. The next schema change took the same number, and the first one's token passed on a schema without its table.

**Cause.** The rolled-back voter trusted its disk once every other had answered or lost its own. A schema's token held only the decree's number.

**Fix.** A voter that is behind [its mark](known_rolled_back_disk.md) neither answers nor votes until it has the decrees that it had, so the fleet refuses to decide until an operator steps in.
And a token that names no unsealed row, as that of a schema change does, carries 32 bits of its schema's digest. They take a field that earlier versions ignore, so no format changes.

**Still open.** If the rolled-back machine has booted too, [this is a reboot beside a replaced disk](../doubles.md#the-decree-that-can-be-forgotten), and the number is used again. The decree is then on no disk.
The same goes for a sole voter that is rolled back before its other member has the decree.
Its token is refused for as long as nodes remember that number's digest, which is 256 decrees. A token that also names rows is refused only if one of those is lost.

**Tests.** `doubles::images::a_voter_whose_mark_shows_a_lost_decree_does_not_help_to_use_its_number_again` in the simulator, and
`the_token_of_a_forgotten_schema_change_does_not_pass_for_another_of_its_number` among the ledger's.
`known_issue_that_voter_uses_the_number_again_if_its_machine_has_booted_too` is expected to fail, and shows what is open.
