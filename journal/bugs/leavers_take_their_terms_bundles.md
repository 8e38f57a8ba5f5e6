# Voters left before their term had ended

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** Two of five voters left just after the leader died, and took the only other copies of an acknowledged claim along. One leaver of four stopped all claims until the dead leader was retired. Five of seven that left together broke the term, though its leader lived.

**Cause.** A voter gave up its seat before it left, but not its place as an acceptor. Its notice covered what it had applied, and not what it had saved.

**Fix.** A member gives no notice, and no decree lets it leave, while the open term names it.

**Tests.** `a_voter_leaves_only_once_its_term_has_ended`, in the simulator.
