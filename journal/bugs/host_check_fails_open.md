# A `Host` that could not be parsed skipped its check

**Found by** an independent test of limits and overload, run by a model.

**How it showed.** A node without tokens gave its backup to a request with `Host: a{b.other.example`.

**Cause.** A failed parse became "no host", which meant "no objection".

**Fix.** Such a request gets 403.

**Test.** `access::an_insecure_node_answers_only_at_names_that_no_other_site_can_have`. It fails on the release before.
