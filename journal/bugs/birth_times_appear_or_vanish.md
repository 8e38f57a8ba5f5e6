# Every intact directory looked like a copy once birth times appeared or vanished

**Found by** a model that read the code. It was not staged on real processes, which takes a second container runtime or kernel.

**How it would show.** After a change of runtime, every node would join as a new member. A fleet that restarted at once would have no member left to admit them.

**Cause.** The identity file's birth time was compared even if only one side had any, and its generation was recorded only where there was none.

**Fix.** Both are recorded where the system gives them, and each is compared only if both sides have it. If neither can be, the inode number decides.
A copy that passes that way is no worse than a disk image, which [the mark](known_rolled_back_disk.md) makes safe.

**Test.** `a_file_stays_the_same_when_its_birth_time_appears_or_vanishes`, in `crates/disk/src/directory/identity.rs`.
