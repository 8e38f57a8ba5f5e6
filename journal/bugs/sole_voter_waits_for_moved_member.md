# A sole voter that restarted, and its only other member that moved, waited for each other

**Found by** the simulator, in seed 9160000013.

**How it showed.** A second node joined, and the founder restarted before it had seated that node. The second then booted at a new address. It answered nothing, and no decree passed, until it was started with `--trust-disk`.

**Cause.** A sole voter recovers its votes from another member, and took no answer from a disk that may be a clone. That disk needs a decree to move.

**Fix.** A sole voter that has not moved itself takes that answer. It can be misled only if its own disk is old too, and a pair of voters [already takes that risk](../limits-of-the-design.md#images-that-decide).

**Test.** `doubles::marks::a_sole_voter_that_restarts_or_boots_lets_its_only_other_member_move`, in the simulator.
