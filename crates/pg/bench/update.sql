\set key random(1, 500000)
\set other random(1, 500000)
BEGIN;
UPDATE services SET app = 'one' WHERE id = :key;
UPDATE services SET app = 'other' WHERE id = :other;
COMMIT;
