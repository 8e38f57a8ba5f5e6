-- The checks keep a row from adding anything else to HAProxy's configuration.
CREATE TABLE instances (
    service TEXT CHECK (service GLOB '[a-z]*' AND service NOT GLOB '*[^a-z0-9-]*'),
    ip TEXT NOT NULL CHECK (ip GLOB '*.*.*.*' AND ip NOT GLOB '*[^0-9.]*'),
    port INTEGER NOT NULL CHECK (port BETWEEN 1 AND 65535),
    lease TEXT REFERENCES meshrow_leases ON DELETE CASCADE,
    PRIMARY KEY (service, lease)
) STRICT;

CREATE VIEW healthy AS
SELECT i.service, i.ip, i.port FROM instances i JOIN meshrow_live_leases l ON l.id = i.lease;

-- An SRV record points at a name, so each address has one of its own.
CREATE VIEW dns_records AS
SELECT service || '.service.internal' AS name, 'A' AS type, ip AS value, 5 AS ttl FROM healthy
UNION ALL
SELECT service || '.service.internal', 'SRV',
       '1 1 ' || port || ' ' || replace(ip, '.', '-') || '.addr.internal', 5 FROM healthy
UNION ALL
SELECT replace(ip, '.', '-') || '.addr.internal', 'A', ip, 5 FROM healthy;
