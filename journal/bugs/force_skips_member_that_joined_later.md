# Force passed over a member that had joined unseen

See [the account of its cause](force_skips_running_voter_that_waits.md).
