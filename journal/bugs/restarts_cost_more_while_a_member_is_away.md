# Each rolling restart costs more while a member is away

**Found by** an independent test, run by a model.

**How it shows.** With one of 30 members down, the twentieth round of restarts added several times as much to each log as the first.

**Cause.** Every start makes an origin, and only a seal closes one. A run's first report depends on every ended origin, so the cost grows with the square of the restarts.

**This is open.** No fix has been tried. A report could depend on one recent report, and on what that one does not cover.

**Test.** `known_issue_each_rolling_restart_costs_more_while_a_member_is_away`, in the simulator.
