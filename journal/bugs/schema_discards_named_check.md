# A user's CHECK called valid_date was thrown away

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The constraint was missing from the schema, and the file still matched.

**Cause.** Meshrow knew its own constraint by name and place alone.

**Fix.** The whole text must match too. A column of 0.1.0 with such a name is no longer taken for a typed one.

**Tests.** `converted::a_users_check_is_kept_whatever_its_name`, in the schema suite.
