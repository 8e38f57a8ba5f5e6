# A keyed write runs twice if the only disk that has it is away

**Found by** an independent test, run by a model. Versions 0.4.0 and 0.5.0 have it.

**How it shows.** A node takes a keyed write, and goes down before any peer has it. It starts once on an empty directory, as when its disk fails to mount. The retry runs there. The old directory returns, and the fleet has both writes. Nothing warns of that.

**Cause.** A new member takes over the keys that the fleet lists under its name. This key was only on the absent disk.

**Why the new member cannot tell.** Take two histories. In one, the node committed the write just before it went down. In the other, the request never arrived. No peer heard of it in either, so the new member gets the same messages and the same request in both.
It must therefore run the write in both or in neither. If it runs it, both writes are confirmed, and others may have read and built on the second. Taking either back loses a confirmed write. If it does not, it refuses every fresh key, since any of them could be that one.

So the write runs once only if a replaced disk takes no keyed writes, or if a confirmed write is lost. For keys that carry no time, we first built none of these options.

| Option | Why it lost |
|---|---|
| Refuse unknown keys until the old member returns or is retired | It prevents the double. But every replaced disk then takes no keyed write until an operator acts, since by default nothing retires that member. A narrower refusal was [undone as worse than its bug](rollback_as_new_member_forgets_keys.md) |
| Refuse them for some time | The disk can return later |
| Strand the returning disk's write | It loses a confirmed write, and every later one of that disk |
| Tell peers the key before the commit | A node that is cut off could take no keyed write |
| Warn when the disk returns | It is possible, but the write has run twice by then |

**Fix.** The argument holds only for opaque keys. A key that carries its time tells the two histories apart from a fresh request, so the new disk refuses older keys and takes fresh ones. Bare keys now have a lifetime, and are refused for that long. [The design](../key-memory.md) has the rule.

**Test.** `retries::an_empty_directory_runs_no_key_again_that_only_the_absent_one_has`.
