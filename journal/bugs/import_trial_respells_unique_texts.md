# An import was refused for unique texts that are not UTF-8

**Found by** an independent test of the commands, run by a model.

**How it showed.** A fleet's own backup was refused with `--replace`.

**Cause.** The trial read the fleet's rows with U+FFFD in them, so two texts became one.

**Fix.** It uses their real bytes.

**Test.** `commands::imports::unique_texts_that_are_not_utf_8_…`.
