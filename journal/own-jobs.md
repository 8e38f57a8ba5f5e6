# The node's own jobs fail in parts

Leases and expiry ran as two long rounds of SQL, in a client's slots and under a client's limits. The first error ended a round, and the next began with the same statement. So [a large lease](bugs/large_lease_stops_all_leases.md), [a refused table](bugs/refused_table_stops_all_leases.md), [slow queries](bugs/slow_queries_stop_leases.md) or [long keys](bugs/long_keys_never_expire.md) each stopped the work for good.

## The design

One driver runs eight jobs side by side, so a slow read holds up no delete. A round returns no error. It is made of *steps*, which each concern one table and fail by themselves. A step that is too large is halved. One that fails otherwise rests for a second, and status names it.

The common case is still one transaction, with a lease and all of its rows. If that fails, or finds over 5,000 rows in a table, the lease's record goes first. The join that readers use then hides the rest, which is drained with a share for each lease.

| Option | Why not |
|---|---|
| Try the whole lease, and split it only when it is refused | A million rows hold up every other lease for seconds first |
| Always delete the record first | Each end would take a transaction for each table, and feeds would show rows without a lease |
| Refuse rows beyond a limit for each lease | It mends one way to fail, of four |

None of these was built.

## What it costs

Readers of the table itself can see a large lease's rows for a while after its record has gone. The node has eight threads for its own slow reads, beyond the limit for clients.
