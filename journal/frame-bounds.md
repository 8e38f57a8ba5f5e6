# Each limit on a term comes from the frame's size

## The problem

A term is closed by one message that carries all the bundles which an acceptor has not applied. [Three requests](bugs/long_reply_stops_claims_for_good.md) made that message longer than a frame, and the fleet then passed no decree again. The limits were separate constants that counted values.

## The rule

| What | Limit | From |
|---|---|---|
| A frame that every release takes | 8 MiB | |
| A request, or a result | 7.5 MiB | Less room for envelopes and stamps |
| A bundle's rows | 5.5 MiB | Less the window of 2 MiB that may come before it |
| One transaction's changes and results, encoded | 5 MiB | Less the earlier transactions of its bundle, and the upkeep of outcomes |

The leader checks the last inside the transaction's savepoint, so a refusal changes nothing. The protocol checks the bundle again before anyone saves it.

## Options

| Option | Outcome |
|---|---|
| Count column names and errors as values | Two legal writes of control characters still made a tail of 9 MiB |
| Send a tail in parts | It needs new messages, and a decree is one value in a vote. A stuck fleet could not pass the decree that switches them on |
| Limit the encoded results to 1 MiB | A blob's JSON takes four times its size, so it would refuse what the manual allows |
| **Derive the limits, and measure encodings** | It refuses only results of over about 0.85 MiB that are nearly all control characters |

A closer that lags can join the tails of several acceptors, each of which fits. Always catching up first would add up to a second to a change of leader, so it does that only if the joined tail is too long.

## Fleets that are already stuck

A bundle of 0.6.0 that fitted a frame may be committed, and with the window its tail can have 10 MiB. So frames may now take 12 MiB. That waits for no format, since the format's decree could not pass.

A bundle of over 8 MiB reached no peer, so it is not committed, and its node forgets it. The same holds for a vote with such a bundle, or with over 12 MiB. The first plan was to forget every vote over 8 MiB. But upgraded nodes do send those, so one may have been chosen. A sole voter forgets nothing.
