-- Zipf keys, scattered over the table. A missing row or a wrong port stops the client.
\set key 1 + permute(random_zipfian(0, 499999, 1.1), 500000)
SELECT app, address, port, meta FROM services WHERE id = :key \gset
\set check 1 / CASE WHEN :port = :key % 65536 THEN 1 ELSE 0 END
