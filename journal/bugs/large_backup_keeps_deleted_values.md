# Backups and snapshots of a file over 64 GiB kept deleted values

**Found by** reading.

**How it showed.** In a sparse file of 2²⁵ pages, the unused parts of pages were not blanked. We did not stage a node of that size.

**Cause.** A tree's page was known by its first byte. In so large a file, the page number that begins a piece of a long value can have the same first byte, so blanking was turned off.

**Fix.** The trees' pages are found from the roots in the schema, in a file of any size.

**Cost.** A backup or a snapshot first reads the inner pages, and one leaf below each.

**Test.** `a_file_whose_page_numbers_can_pass_for_headers_loses_its_deleted_values_too`.
