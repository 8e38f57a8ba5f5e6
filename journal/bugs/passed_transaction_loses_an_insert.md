# A passed transaction lost one insert, and doubled another

**Found by** an independent test, run by a model. 0.4.0 has it.

**How it showed.** A transaction of over 4,096 row changes had a slow insert into a table, and next a quick one into the same table. A small write [passed](../passing.md) it. The reply was a success, but
the table had no row from the first insert, and two from the second.

**Cause.** The sorter took neighbouring inserts into one table for one statement, and left the count of effects at each statement's end as it was. A round then took the effects at those positions for
the quick statement's, dropped them, and ran that statement again. The keys by which passers were judged came from the same counts, and a round's own effects were sorted in the same way.
All interfaces share this code.

**Fix.** Statements stay apart in the sort whenever a round may follow, and in every round. Otherwise the sorter erases the counts, so that nothing can use them.

**Cost.** A large transaction that has both updates and many small inserts is merged in a less orderly way. One with only inserts, and over 64 statements, is sorted as before.

**Test.** `a_large_write_that_is_passed_keeps_each_of_its_neighbouring_inserts` in `crates/store/tests/store/passing.rs`.
