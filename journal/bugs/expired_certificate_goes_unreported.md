# An expired certificate went unreported

**Found by** an independent test, run by a model.

**How it showed.** Clients could not connect, while status, the metrics and the log said nothing. A reload also replaced a good certificate with an expired one.

**Cause.** Nothing read the dates.

**Fix.** Status and the log warn about any certificate in the chain, for the last tenth of its life or its last 30 days, whichever is shorter. A fixed notice would always warn of certificates that last a day. A reload refuses a new certificate that has expired, or begins over five minutes from now.

A node still starts with an expired one, and passes health: it goes on replicating, and nodes often share one certificate, so all would fail together. A reload that leaves the certificate as it is also works, since it may remove a leaked token.

**Tests.** `reloading::an_expired_certificate_gets_a_warning_and_no_reload_takes_one` and `certificate::tests`.
