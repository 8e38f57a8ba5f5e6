# Voters that restarted at new addresses waited for each other

**Found by** an independent test, run by a model. No release had it.

**How it showed.** Five voters with `wait_for_voters` were killed. Four started again, two of them at new addresses. No machine had booted, and yet none served. Their health called the two silent, and named no remedy.

**Cause.** [The fix for stale clones](booted_voter_counts_a_stale_clone.md) counted a disk at a new address only once it served. With this setting, each of the two first had to count the other.

**Fix.** For this setting, a node whose mark fits its disk also counts a voter at any address that says that it is proven and has not booted. A clone without a mark never says that. A node that has booted, or was rolled back, counts as strictly as before.
Health now tells a voter that answers from a new address from a silent one, and names `--trust-disk`.

**Cost.** None that we know of. A voter that has not been proven since its last boot still says that it has booted, so at a new address it may need `--trust-disk`.

**Tests.** In the simulator's `doubles::marks`: `voters_that_restart_at_new_addresses_do_not_wait_for_each_other`. The option has [since been removed](images_of_two_voters_show_old_rows.md).
