# An upgrade from 0.1.0 with one voter down leaves the fleet unable to decide

**This is open.** It was found by an independent test of the operator's tools, run by a model.

**How it shows.** Four of five voters are upgraded one at a time, and the fifth is down. Schema changes and the retirement of that member then need force.

**Cause.** The two versions cannot talk, so no upgraded voter recovers its votes before the last has restarted. It is then [as after a power cut](power_cut_stops_decrees.md), whose test shows that state.

**The way round** is to retire dead members before that one upgrade. Upgrades from later versions are not affected.
