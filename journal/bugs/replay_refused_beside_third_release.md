# A replay beside 0.3.0 said to start or retire members that were running

**Found by** an independent test, run by a model.

**How it showed.** While a member ran 0.3.0, a plain replay was refused with the wrong remedy.

**Cause.** A replay asks each member what it has written. 0.3.0 does not know the question, and its silence was taken for absence.

**Fix.** The replay is still refused. The error names the running members that have not said that they understand format 4, and says to upgrade them.

**Test.** `replays::a_replay_beside_the_third_release_names_the_members_to_upgrade`.
