SET meshrow.dialect = sqlite;
INSERT INTO services
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500000)
SELECT i, 'app-' || (i % 5000), '10.0.0.' || (i % 250), i % 65536, hex(randomblob(50)) FROM n;
