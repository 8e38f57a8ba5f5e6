# A long text of control characters stopped an import halfway

**Found by** an independent test, run by a model.

**How it showed.** A value of 50 MB passed the checks of `import`, which then stopped with "the request is over the limit of 256 MiB".

**Cause.** JSON spells most control characters with six bytes.

**Fix.** If over a third of a long text is control characters, it is sent as bytes and cast back, like text that is not UTF-8. Either way a byte then takes under 3.7, so the longest row of text fits.

**A second case,** found by reading. A blob takes four bytes for each byte of 100 or more, so one of nearly 64 MiB passed the limit too. Once a batch holds 56 MiB, half of each such value is now sent as hexadecimal digits, so that a byte takes at most three.

**Tests.** `a_long_text_of_control_characters_is_imported` and `the_longest_blob_is_imported`, in `moving_data` of the node suite.
