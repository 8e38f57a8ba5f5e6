# Idle PostgreSQL sessions kept their buffers

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** On a half-full heap, 800 sessions read long results and went idle. The node then ended about 310 of them, and refused small reads.

**Cause.** `Wire::flush` kept an output buffer of up to 256 KiB for each session. The input buffer kept the size of the longest message under 64 KiB too.

**Fix.** When a session has sent all that its client waits for, it frees each empty buffer of over 8 KiB.

**Cost.** A session allocates them again for each longer statement or result. That was not timed.

**Test.** `an_idle_session_keeps_no_room_for_its_last_query_or_result`, in `crates/pg/src/wire.rs`.
