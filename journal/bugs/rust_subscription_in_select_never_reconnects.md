# A Rust subscription in select! never reconnected

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** Beside a tick of one second, a subscription whose node had been down for 5 s never connected again.

**Cause.** The pause before a reconnect, the request itself and the limit on silence all lived in the future that the caller
cancels, and began afresh at each call.

**Fix.** Connecting is a task that the subscription owns, and the limit on silence is a deadline that it keeps.

**Test.** `cancelled_calls_delay_neither_a_reconnect_nor_the_notice_of_silence` in `crates/client/tests/subscriptions.rs`.
