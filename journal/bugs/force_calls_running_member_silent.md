# Force took a member that waited at its start for silent

See [the account of its cause](force_skips_running_voter_that_waits.md).
