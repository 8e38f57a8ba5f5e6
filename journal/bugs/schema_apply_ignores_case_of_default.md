# schema apply missed a change in the case of a default

**Found by** a model, as a suspicion, and staged in the test below.

**How it showed.** With `DEFAULT "A"` live and `DEFAULT "a"` in the file, `schema apply` found nothing to do, and inserts went on storing `A`.

**Cause.** The comparison ignores the case and the quotes of names. But SQLite takes a name after `DEFAULT` for a string.

**Fix.** Such a default is compared as that string, so the file is refused like any other that changes a default. `"A"` and `'A'` now count as the same.

**Test.** `a_default_that_is_spelt_as_a_name_is_compared_as_the_text_that_it_is`, in the schema suite.
