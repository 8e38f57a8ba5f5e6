# Some routes ignored unknown parameters

**Found by** an independent test of 0.4.0, run by a model.

**How it showed.** `/v1/health?max-stale=2` gave 200 on a stale node. `POST /v1/stranded/discard?dry_run=true` gave 200 too, and by the code it did discard.

**Cause.** Each route checked its own parameters, so one that takes none never looked. Health took any name on purpose, for Corrosion's thresholds.

**Fix.** The routes that take no parameters share one layer that refuses all. Health knows Corrosion's five names, and refuses the rest. No way is left to read parameters without a list of known names.

**Cost.** A health check or a scrape that adds parameters of its own now gets 400.

**Test.** `every_route_refuses_a_parameter_that_it_does_not_know` in `crates/meshrow/tests/node/spread.rs` tries each route that the manual lists, and fails on 0.4.0.
