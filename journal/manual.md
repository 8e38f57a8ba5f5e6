# Can a newcomer learn the system from the manual?

**In short.** We had a model that had never seen the project read the manual, and then answer questions about the system. It understood the rules, but could only partly find where to make three changes. We mended the passages that misled it.

## Problem
The manual was rewritten for newcomers by a writer who knew the code, and so could not tell what it left out.

## The test
The reader was a model, not a person, and had not seen the project. It read the README and 19 other pages as of commit c4cc984e, with no
code and no journal. It wrote its answers down, and then marked them itself against the code. One reader is a small sample.

| Question | Mark | What the manual lacked |
|---|---|---|
| How does pruning work, and why can a deleted row not return? | Right, with a hole | Why an insert made after pruning is not skipped. By the page's rule it "knew of no delete", and so lost |
| When may a node answer after a restart, a boot, an old image and an empty disk? | Right | The rule said that every other start needs vouching, while a new member needs none. The table did not name old images |
| Where would you count refused writes? | Wrong | It led to `metrics.rs` and `write.rs`. Requests are counted in `requests.rs` |
| Where would you add a PostgreSQL string function? | Half | The function's body goes in the crate `values`, which the reader only guessed |
| Where would you change which donor a node prefers? | The folder only | It said neither how donors are ranked, nor where |

The reader went back over 13 passages. The worst was "A delete of that key knew of at least as new a delete". The page had avoided
the code's word *era*, and the rule is shorter and plainer with it. So a term can cost less than its paraphrase.

*Clone*, *side* and *most voters* were never defined. *Neighbour* had two meanings on one page, and "joins" in the README read as SQL's.

## What changed
All that is named above is mended. No second reader has tried the new text. *Origin* still has two meanings: a node, and one run of a node.

## A new user's walk through 0.6.0

A model followed the pages on the new features as written, and then with common mistakes. Single features mostly gave good errors, and took files with CRLF, a byte order mark or UTF-16. The faults that mattered lay between two features, or in an example that no test ran.

| It did | What happened | Now |
|---|---|---|
| `schema apply`, after any `meshrow lock` | The plan dropped `meshrow_locks`. With `--allow-destructive`, a held lock could be taken again | The table stays. `a_schema_file_drops_no_locks` |
| `import --replace` of an old backup | It wrote old rows over the locks | They are left out. `an_import_takes_no_lock_back` |
| `init` with a follower's settings | It founded a fleet | Refused. `a_followers_settings_found_no_fleet` |
| The recipe for a delayed follower | It lacked `--yes`. With that, the follower still showed the mistake for a moment, since it resumed before its upstream had the undo | The recipe waits for the undo's token |
| `lease run` with a misspelt `--check` | Nothing was registered, and nothing said why | It says why, once |
| `lock "$UNSET"` | All such commands shared one lock | Refused |
| `--ttl 10s`, as for Consul | "invalid digit" | Times take units |

One false alarm is left. The view `healthy` on the page about leases gets a note that older SQLite may differ in a fraction's digits, because the check takes any column of a view for a possible fraction. SQLite 3.40 reads that view rightly.

The page for users of other systems ran against Consul 1.7.3 and etcd 3.4.23, with 3,005 keys. Its Corrosion command ran on a file with that system's table names, and not on a real node's.
