# A rolled-back disk brought another image's deleted row to the fleet

**Found by** the simulator, in seed 4102000744, which is beyond the fault model.

**How it showed.** Four voters of five were rolled back. Three kept their marks and waited, but vouched for the fourth, and took its writes. They then regained their history through a newcomer, and started.
A deleted row came back on the sound voter. In a staged history, two nodes that held the same writes had different rows for good.

**Cause.** The history that they regained had seals which left the fourth's run out. A snapshot is checked for that, but they fetched single transactions. Their own starts were in line, so the sound voter took all that those depended on.

**Fix.** A disk that is known to be rolled back does not start while it holds rows of a branch that its last seal left out. It strands them, and joins as a new member.

**Cost.** If most voters do so, the fleet needs force before it admits them.

**Test.** `images_that_regain_their_history_do_not_pass_on_a_branch_that_it_leaves_out` in the simulator's `doubles::branches`.
