# One character broke a whole YAML file

**Found by** an independent test, run by a model, on real processes.

**How it showed.** A row with U+0092 made the file unreadable, and U+0085 was read as a space.

**Cause.** JSON's escapes were taken to be enough for YAML.

**Fix.** Those characters are escaped, by `tojson` too. A control character that XML cannot hold is an error, and so is infinity in JSON.

**Test.** `commands::renderings::text_stays_text_in_each_kind_of_file`.
