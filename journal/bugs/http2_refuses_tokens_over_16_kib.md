# HTTP/2 refused a head of over 16 KiB

**Found by** an independent test of clients and connectors, run by a model.

**How it showed.** A query with 18 KB of tokens, which is five from a fleet of 900, got 431 over HTTP/2. The manual allows 128 KiB.

**Cause.** The library's default limit on a header list was left in place.

**Fix.** It is 128 KiB, as for HTTP/1.1. The library's type for a URL still holds only 64 KiB, which the manual now says.

**Test.** `a_head_of_http_2_may_be_as_long_as_one_of_http_1` in `crates/meshrow/tests/node/crowds.rs`.
