# A repeat forgot what an earlier repeat had ignored

**Found by** reading.

**How it showed.** An undo ran while a member was cut off. A repeat was told to ignore one of that member's writes. Once the member was back, a plain repeat put that write back.

**Cause.** Only the first undo saved its `--ignore` in the note of the unfinished undo.

**Fix.** A repeat adds its own to the note before it writes.

**Test.** `a_repeat_remembers_what_an_earlier_repeat_ignored`.
