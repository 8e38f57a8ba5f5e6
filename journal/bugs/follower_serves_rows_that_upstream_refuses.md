# A follower served rows that its upstream refused

**Found by** an independent test, run by a model.

**How it showed.** A follower copied a wrong row from a member. The audit then made that member refuse the table, and the follower went on serving it with health 200.

**Cause.** It took the refusal for any other failure to reach an upstream.

**Fix.** The upstream names every table that it refuses. A follower whose rows came from there, or may have, refuses those too, also after a restart, until it has compared them again. Its own followers hear of it in the same way. Closing its gate would have been simpler, but one disputed table would then take all the others from every follower.

Which upstreams count as sources is [a story of its own](followers_after_their_fixes.md).

**Test.** `it_refuses_a_table_that_its_upstream_refuses_until_it_has_compared_that_again`.
