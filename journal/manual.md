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
