# A snapshot that shrank the file made the node call it damaged

**Found by** an independent test that followed other tests' leads, run by a model.

It has [the same account](compact_raises_false_damage.md) as the false alarm after `compact`.
