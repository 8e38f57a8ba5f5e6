# A PostgreSQL transaction's token left out its reads

**Found by** an independent test of tokens, run by a model.

**How it showed.** A transaction had a `SELECT` and an `INSERT` of constants. Its token named only the write, so another node could accept it while it lacked the rows that were read. Over HTTP the token covered them.

**Cause.** Under read committed the writer is not sent a transaction's plain reads, nor what it has rolled back. It saw only inserts.

**Fix.** The session tells the writer that its client has seen more, after any read or `ROLLBACK TO`.

**Cost.** Such a transaction gets the longer token that an `UPDATE` gets.

**Tests.** `commits::the_token_of_an_insert_covers_what_its_transaction_has_seen`, in the PostgreSQL suite.
