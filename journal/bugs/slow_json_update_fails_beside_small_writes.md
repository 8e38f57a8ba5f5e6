# A large update with JSON failed beside small writes

**Found by** an independent test, run by a model. 0.4.0 has it.

**How it showed.** A large `UPDATE` or `DELETE` with any JSON function, on a table with a text key, got 400 whenever a small write touched one of its rows. The error named a parameter that the client had not sent.

**Cause.** A [round](../passing.md) runs the statement again for the passed rows, whose keys it binds as blobs in a subquery. The check that keeps clients from passing a blob as JSON refused that, and any
error of a round went to the client. A condition could fail in the same way on a row from which an index had kept the client's statement.

**Fix.** An error in a round is never the client's. The transaction runs again as it was written, and writes to its rows wait. The keys are also bound in a form that the check leaves alone, so
writes do pass a statement with JSON.

**Cost.** A transaction that a passer really makes fail runs twice.

**Tests.** `writes_pass_a_slow_one_that_reads_json_whatever_their_keys` and `an_error_in_a_round_is_not_taken_for_the_clients` in `crates/store/tests/store/passing.rs`.
