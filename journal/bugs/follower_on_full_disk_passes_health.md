# A follower on a full disk passed health

**Found by** an independent test, run by a model.

**How it showed.** It applied nothing, and had the state `ready`.

**Cause.** Its failure was only a reason, and was forgotten as soon as the directory opened.

**Fix.** A storage failure makes it `read_only`, until the disk takes as much as a member asks for. A comparison that fails on its own side makes it `stalled`.

**Test.** `with_a_full_disk_it_goes_on_answering_and_later_catches_up`.
