# A view with 'localtime' differed between nodes

**Found by** an independent test that staged public bug reports, run by a model.

**How it showed.** One row gave different days on machines in Tokyo and New York.

**Cause.** SQLite asks the C library for the process's zone.

**Fix.** The program sets its own zone to UTC as it starts. Refusing the modifier would have broken existing views, and it can come as a parameter. Results change on machines in other zones.

**Tests.** `process::the_machines_time_zone_changes_no_result`, in the node suite.
