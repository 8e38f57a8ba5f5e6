# Each rolling restart costs more while a member is away

**Found by** an independent test, run by a model.

**How it showed.** With one of 30 members down, the twentieth round of restarts added several times as much to each log as the first.

**Cause.** Every start makes an origin, and only a seal closes one. A run's first report depended on every ended origin, so the cost grew with the square of the restarts. Each start also named all of its member's earlier runs, which we noticed only once reports were short.

**Fix.** Neither names what it [follows anyway](../short-reports.md).

**Test.** `rolling_restarts_cost_the_same_however_long_a_member_is_away`, in the simulator.
