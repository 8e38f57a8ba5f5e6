# A token that has passed on a cut-off node can wait there again

**Found by** the simulator, in seed 2093000118. **It is open.**

**How it shows.** A wait reports that every member holds a token. One of them is then cut off, and learns of a join or a restart. A read with that token now waits there, although the node has every write that it covers. No answer is wrong.

**Cause.** The token names a seal that the node lacks. The members' reports can stand in for that seal, but a start voids its member's reports, and a new member has none. The token passes again once the seal or new reports arrive.

**Why it stays.** The node could remember how far the reports once went. But they are voided because a disk that starts or joins may bring older writes, and we have not shown that the seal cannot cover those. No fix has been tried.

**Test.** `known_issue_a_token_that_has_passed_on_a_cut_off_node_waits_again_once_a_peer_restarts` in the simulator's `spread` is expected to fail.
