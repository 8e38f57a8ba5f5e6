# schema apply missed a difference in a view or an index

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A file that added or removed a `json_valid` test already matched.

**Cause.** The diff removed such tests from both sides of everything that it compared.

**Fix.** It overlooks only a test that the live schema has and the file lacks, and only where planning would add it: on the document of a JSON lookup, in an index or a generated column.

**Tests.** `converted::a_file_differs_by_a_json_test_that_planning_would_not_add`, in the schema suite.
