-- Fills the tables of testing/workload/schema.sql with 4M rows of the workload's sizes, in random order.
PRAGMA journal_mode = OFF;
PRAGMA cache_size = -1000000;
INSERT INTO services
SELECT 'svc-' || lower(hex(randomblob(8))), printf('app-%07d', abs(random()) % 200000),
       printf('node-%04d', value % 900), printf('r%02d', value % 60),
       printf('10.%d.%d.%d', value >> 16, value >> 8 & 255, value & 255), 1024 + abs(random()) % 60000, 100,
       json_object('image', lower(hex(randomblob(4))), 'labels', lower(hex(randomblob(4 + abs(random()) % 80)))),
       1799000000 + value
FROM generate_series(1, 900000);
INSERT INTO routes
SELECT printf('%s.customer-%d.example.com', lower(hex(randomblob(6))), value % 5000), iif(value % 3, '/', '/api'),
       (SELECT id FROM services WHERE rowid = 1 + value % 900000), value % 3,
       iif(value % 10, NULL, json_object('timeout', value % 60)), 1799000000 + value
FROM generate_series(1, 1200000);
INSERT INTO certificates
SELECT hostname, randomblob(1024 + abs(random()) % 1024), 'Example CA', 1807000000 + rowid, 1799000000 + rowid
FROM routes WHERE rowid <= 100000;
INSERT INTO health
SELECT id, column1, iif(random() % 20, 'passing', 'warning'), abs(random()) % 20000 / 100.0, NULL, updated_at
FROM services, (VALUES ('http'), ('tcp')) ORDER BY random();
