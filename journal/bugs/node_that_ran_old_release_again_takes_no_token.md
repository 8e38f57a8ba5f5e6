# A node that ran the earlier release again took no token

**Found by** an independent test that checked recorded histories, run by a model.

**How it showed.** An upgraded node was stopped before its fleet switched to format 3. It then started once with the earlier release, and was upgraded again.
It was healthy and had every row, but each token from a peer timed out there. The earlier release had also taken its directory for a copy, and made it a new member.

**Cause.** The earlier release applied the decrees that peers pushed, and saved no landmarks for them. A token's check covers the landmark of its schema, so none matched.
And this release wrote `generation` into `identity` beside a birth time, where the earlier one expects none.

**Fix.** A ledger of format 3 that comes without landmarks makes them from its digests of the decrees since the format's. It cannot tell which were seals, so they serve only
for tokens. Using them to compare lines of decrees would show forks where there are none. The field in `identity` has a new name, and the old one is still read.

**What is left.** If the earlier release applied over 256 decrees after the last schema change, tokens wait there until the next one. That takes a release before 0.3.0, which stops pulling once it learns of the format. The node has then lost the digest that a token names, and to take the token unchecked could pass one of another schema. It would have to fetch the digest from a peer, which we have not built. `known_issue_that_a_node_takes_no_token_if_an_earlier_release_lost_the_digest_of_its_schema` shows it.

**Tests.** `ledger::tests::landmarks::a_node_whose_landmarks_an_earlier_release_left_out_shares_tokens_and_sees_no_fork`, and in `tests/upgrade_midway/`,
`a_node_that_goes_back_to_the_previous_release_stays_its_member_and_takes_tokens_afterwards`.
