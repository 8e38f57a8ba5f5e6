# The catalog's booleans and `regclass` values were numbers in casts

**Found by** an independent test of the core, run by a model. It shares [its account](catalog_queries_differ_in_silence.md) with other queries of the catalog.
