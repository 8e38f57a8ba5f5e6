# A restart no longer waits for the voters

**Found by** an independent test, run by a model, of [the rule for booted voters](images_of_two_voters_show_old_rows.md).

**How it shows.** A node has `--wait-for-voters`, and its process restarts while it is cut off. 0.6.0 answered nothing until the heal. It now answers from its own disk, and so shows a row that the others have deleted meanwhile. Neither its log nor status says that the flag has no effect.

**Cause.** The new rule covers boots, and we removed the option with it. The option had covered restarts too.

**This is open,** and has no test. No fix has been tried. The node shows what it would have shown had it kept running, and `max_stale` refuses such reads.
