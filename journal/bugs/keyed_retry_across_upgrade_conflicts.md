# A keyed retry across the upgrade can get 409

Found by an independent attempt to break the fix for typed comparisons, run by a model.

This is open. The last release saved a key with a hash of the statement as it had converted it. Some statements are now converted to other
text, such as `SET seen = max(seen, ?)` with an ISO 8601 time, or an insert with a computed integer key into a table with a typed column. Their repeat after the upgrade gets 409 for
"different statements", and does not run. Keys that this release saves are not affected.

No fix was tried: recognising those hashes would take the whole of the old converter. The schema test
`shared_values::known_issue_that_some_statements_are_converted_to_other_text_than_in_the_last_release` shows the cause.
