# `backup -` exited with 0 and piped no backup

**Found by** an independent test of the command line, run by a model.

**How it showed.** `meshrow backup - | upload` sent one line of text, and left the database in a file named `-`.

**Cause.** Only the commands that read SQL took `-` for a standard stream.

**Fix.** `backup` writes to standard output, once it has checked the whole backup, and fails if its reader leaves early. `restore` and `import` read standard input and named pipes. Every other path refuses `-`.
`backup --overwrite` no longer puts a file in the place of a pipe, a device or a link.

**Tests.** `crates/meshrow/tests/node/streams.rs`.
