# The example's deploy succeeded on old answers

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** A deploy through a node that had missed two deploys reported success while HAProxy routed elsewhere, and
draining the old backend failed every request.

**Cause.** A deploy was known by its generation and backend. The stale node handed out a generation again, and met the proxies'
answers to the earlier deploy while it caught up.

**Fix.** A generation ends in nine random digits, so two deploys share one only by a chance of one in a billion. The tables are as
they were.

**Test.** `answers_to_an_earlier_deploy_of_the_same_backend_do_not_count` in `crates/meshrow/tests/node/haproxy.rs`.
