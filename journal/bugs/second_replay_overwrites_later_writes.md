# A second forced replay overwrites what was written after the first

**Found by** a model's review of the limits of the design.

**How it shows.** A damaged copy of a stranded write is replayed by force, and a client deletes its rows. A forced replay of a sound copy then brings them back.

**Cause.** [The two copies count as different writes](../replay-record.md#a-damaged-copy-and-a-sound-one), so that the sound one can mend the other's values. It writes every cell.

**This is open.** No fix has been tried. The second replay should write only the cells that still have the first one's stamp.

**Test.** `known_issue_that_a_sound_copy_overwrites_what_was_written_since_a_damaged_one_was_replayed`.
