# The time that SQL reads

**The problem.** A node whose clock was two hours fast warned that it went by its peers' clocks, and then `DELETE FROM bans WHERE expires < CURRENT_TIMESTAMP` deleted every ban in the fleet. Only stamps used [the corrected time](clocks.md). An independent test, run by a model, found it.

## The choice

SQL reads the node's time of day, without the lead that stamps may have. All of SQLite's functions ask the file layer for it, and PostgreSQL's ask the same module, so one place serves both.

While the machine's clock is within 250 ms of the node's, SQL reads the machine's. The node's offset follows each reading of two clocks, so a thread that is paused between them moves it back and forth. A row stamped `now()` could then be later than the next `now()`. We reasoned that, and did not stage it.

## When the node cannot tell

| Option | Outcome |
|---|---|
| Give the time that stamps go by | A cut-off node follows a leap of up to 48 hours, so the delete happens all the same |
| Count on by the steady clock | That is wrong after a suspension, and after a step of all clocks |
| Refuse whenever no peer has confirmed the clock | A process that restarts cut off could not run a heartbeat |
| **Refuse once the clock is over a minute from the last proven time** | **Chosen** |

A time is proven by peers, or by the newest stamp plus the machine's uptime since. A node's own later stamps prove nothing, since a wrong clock makes them too.

Two false refusals came to light on a second reading:

- **Two nodes that were off for a weekend** refused all writes, if their clocks had drifted over half a second apart. One peer within a minute now rules out a leap.
- **A machine that woke cut off** refused the time. The kernel counts its sleep, so that now moves the proven time on. Only the protocol's side has a test, since a test cannot suspend its machine. A hypervisor's pause may not be counted, and then still looks like a leap.

SQLite turns a clock that fails into `NULL`, and `expires < NULL` is quietly false. So [one of our edits](sqlite-faults.md) makes that an error.

## Writes after a boot

A node that boots over 48 hours from its newest stamp has been off for days, or has a wrong clock. It refuses writes until a peer agrees, the clock is set, or it is started with `--trust-clock`.

**The doubt is saved.** A start takes a stamp even while its clock is in doubt. After a restart of the process, that stamp plus the uptime looked like proof. We first meant to withhold the mark meanwhile, but that also guards against old disks. Ignoring the uptime under `trust_disk` covered writes, but not a leap. An empty file in the data directory covers both.

## What no rule can tell

- A fleet's only member, and a fleet whose clocks are all wrong alike, have nothing to compare with.
- A node with `trust_disk` that boots cut off believes a clock that is up to 48 hours ahead, since a night without power looks the same. Without that setting it waits for peers, who bring the time.
