# Clients that stopped reading got everyone's small reads refused

**Found by** an independent test of the clients, run by a model.

**How it showed.** With a budget of 256 MiB, under 300 clients that left a reply of 0.9 MB unread made `SELECT 1` get 429, for as long as they stayed.

**Cause.** Unread replies could fill half of the budget. Later ones went to files, but each connection then held two or three copies of 64 KiB, which came with our [checks of mapped files](flipped_bit_in_overflow_file_is_replicated.md). History and the schema never went to files. A paused `COPY FROM` kept its whole buffer after it had moved to one. No rule refused such clients before it refused small reads.

**Fix.** `budget/src/budget/unsent.rs` has the rules, and every route's reply passes through `node/src/http/outbox.rs`. Long replies on both ports share a sixteenth of the budget, and the rest wait in files. They leave in [pieces that shrink in a crowd](h2_subscribers_outgrow_budget.md). TLS holds 32 KiB for a connection, where it held 64. From 55% of the budget, a read over HTTP is refused if its reply is long, or if its connection leaves 32 replies unread. A write's reply is never refused.

Each row below is one run with a budget of 256 MiB. The first three are the finder's script, whose own figures are the earlier ones. In the others, each client stalls in about 0.5 MB, or in 10,000 entries of history.

| Route | Clients | Peak MiB before | Small reads refused | Peak MiB after | Refused after |
|---|---|---|---|---|---|
| Queries of 0.9 MB | 500 | 173 | 456 of 696 | 80 | 0 |
| Subscriptions of 0.9 MB | 500 | 133 | 446 of 576 | 89 | 0 |
| History | 120 | 252 | 450 of 886 | 147 | 0 |
| History, all at once | 850 | 1,611 | 1,094 of 1,278 | 204 | 0 |
| Queries | 850 | 152 | 208 of 332 | 104 | 0 |
| Queries, TLS | 850 | 171 | 432 of 670 | 179 | 0 |
| Subscriptions | 850 | 162 | 210 of 300 | 100 | 0 |
| Subscriptions, TLS | 850 | 185 | 398 of 650 | 183 | 0 |
| Schema | 850 | 164 | 218 of 270 | 132 | 0 |
| Schema, TLS | 850 | 192 | 433 of 622 | 175 | 0 |
| `SELECT` | 850 | 152 | 115 of 578 | 77 | 0 |
| `SELECT`, TLS | 850 | 173 | 106 of 886 | 156 | 0 |
| `COPY TO` | 850 | 144 | 119 of 510 | 88 | 0 |
| `COPY TO`, TLS | 850 | 162 | 120 of 862 | 104 | 0 |
| `COPY FROM` | 850 | Not measured | Sessions were ended | 128 | 0 |
| `COPY FROM`, TLS | 850 | Not measured | Sessions were ended | 130 | 0 |

**Wrong turns.** Moving a reply to its file on another thread let 850 readers of history reach 280 MiB, so that is done on the thread that printed it. Paused imports at first used up the numbers that sockets may have, so in a crowd their files now get higher ones.

**Cost.** While the share is taken, a prompt client's reply of 32 KiB or more goes through a file too. Each such file claims at least 1 MiB of the room for temporary files. If the disk refuses one, the reply stays in memory as before.

**Test.** `long_replies_that_nobody_reads_leave_room_on_every_route`, `a_connection_with_many_short_replies_unread_is_refused_before_others_are` and `imports_that_pause_leave_room` in `crates/meshrow/tests/node/unread.rs`. Each fails without the fix. TLS was only measured by hand.
