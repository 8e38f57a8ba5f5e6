# `json_patch` of two large documents was refused

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** Two documents of 450 KB with 300 members each got `timeout` at once. The second release took 3 ms.

**Cause.** The new bound on a call multiplied the two lengths, but the work goes by the number of the patch's members.

**Fix.** A patch that fails that quick test is walked with `json_tree`, and judged by its members. `instr`, `replace` and `@>` are
still judged by length alone.

**Test.** `long_documents_with_few_members_in_each_object_are_patched` in `crates/meshrow/tests/node/stalls.rs`.
