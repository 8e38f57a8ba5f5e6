# COPY read LATIN1 as Windows-1252

**Found by** an independent test that followed up other tests' leads, run by a model.

**How it showed.** The bytes 0x80 to 0x9F became signs such as the euro, and not control codes.

**Cause.** Encodings are looked up among the web's labels, where some parts of ISO 8859 mean a Windows code page.

**Fix.** Those bytes are mapped back, unless the name is that of the code page.

**Test.** `the_parts_of_iso_8859_are_not_read_as_windows_code_pages` in `crates/meshrow/tests/postgres/copy.rs`.
