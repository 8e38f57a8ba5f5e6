# Moving voters during an upgrade from 0.3.0 could end the majority

**Found by** [a test in CI](../ci.md).

**How it showed.** A moved disk joined as a new member and took its old member's seat. Another voter's repeated proposal gave that seat back, and the next move left no majority.

**Cause.** Format 3 has no decree for a move, so nothing bars the old member from a seat. Only a delay of 10 s in health guarded against that.

**Fix.** Before format 4, a moved disk waits for `--trust-disk`, and then stays the same member. The code that swapped the seats is gone.

**Cost.** An upgrade from 0.3.0 that changes addresses needs that flag.

**Test.** `a_fleet_of_the_third_release_is_upgraded_by_moving_each_node_in_turn` in `crates/meshrow/tests/node/moves.rs`.
