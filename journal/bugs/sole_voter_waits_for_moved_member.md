# A sole voter that restarts, and its only other member that moves, wait for each other

**Found by** the simulator, in seed 9160000013. **It is open,** and 0.5.0 has it too.

**How it shows.** A second node joins, and the founder restarts before it has seated that node. The second then boots at a new address. It answers nothing, and no decree passes, until it is started with `--trust-disk`.

**Cause.** A sole voter recovers its votes from another member, and takes no answer from a disk that may be a clone. That disk needs a decree to move.

**Test.** The simulator's `doubles::marks::known_issue_a_sole_voter_restarts_as_its_only_other_member_moves` is expected to fail.
