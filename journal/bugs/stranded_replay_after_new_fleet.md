# A replay after a new founding undid newer writes

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Two stranded transactions were rightly skipped. After `meshrow init --from-existing`, a replay without force overwrote a
newer value and revived a row.

**Cause.** Founding forgets all versions and markers, and the judge took a file that had never pruned for one that knows all of history.

**Fix.** Each stranded transaction now names [its fleet](stranded_replay_into_wrong_table.md), and another fleet's needs force. Founding
marks those of an earlier release, which name none. So the writes that `restore --new-fleet` strands need force too.

**Test.** `stranded::after_a_new_founding_only_force_replays_what_the_old_fleet_stranded`, for both kinds of file. It fails on the release
before.
