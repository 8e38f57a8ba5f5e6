# Calls to a forced-out voter made another fleet's node warn

**Found by** an independent test, run by a model, of [the fix that has sides without seeds meet](fork_remedy_does_nothing.md).

**How it showed.** A forced-out voter's address passed to a node of another fleet with the same secret. That node's status then advised emptying a directory, and would have for 30 days.

**Cause.** Voters send their line of decrees to that address once a minute, and a node reported every frame from another fleet.

**Fix.** It drops such a line in silence. A seed or a neighbour of another fleet sends other frames, and is reported as before.

**Test.** `a_line_from_another_fleet_raises_no_warning_though_its_other_frames_do`, in the simulator. It fails without the fix.
