\set account random(1, 2)
\set amount random(1, 100)
BEGIN;
SELECT balance FROM accounts WHERE id = :account;
UPDATE accounts SET balance = balance + :amount WHERE id = :account;
INSERT INTO things (n) VALUES (:amount);
END;
