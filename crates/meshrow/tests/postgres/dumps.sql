-- Values and names that are hard to write as SQL.
CREATE TABLE loose (k INTEGER PRIMARY KEY, v);
CREATE TABLE "odd ""name""; --
\q" ("select" TEXT PRIMARY KEY, "Größe" BLOB, xmin REAL, " " TEXT, [user] INTEGER CHECK (user > 0),
    a_name_that_is_longer_than_the_sixty_three_bytes_which_postgresql_keeps_1 TEXT,
    a_name_that_is_longer_than_the_sixty_three_bytes_which_postgresql_keeps_2 TEXT);
CREATE TABLE Hosts (
    id TEXT PRIMARY KEY DEFAULT (lower(hex(randomblob(16)))),
    Name VARCHAR(4) NOT NULL DEFAULT 'it''s' CHECK (name <> ''),
    alias TEXT COLLATE NOCASE,
    weight INTEGER DEFAULT -1,
    up BOOLEAN DEFAULT TRUE,
    seen TIMESTAMPTZ DEFAULT CURRENT_TIMESTAMP,
    day DATE,
    token UUID,
    ip INET,
    tags TEXT[],
    meta JSON CHECK (json_valid(meta)),
    twice INTEGER AS (weight * 2) STORED,
    port AS (meta ->> 'port'));
CREATE TABLE floats (k INTEGER PRIMARY KEY, r REAL);
CREATE TABLE texts (k INTEGER PRIMARY KEY, plain TEXT, raw TEXT);
CREATE TABLE pg_class (k INTEGER PRIMARY KEY);
CREATE TABLE Hosts_pkey (k INTEGER PRIMARY KEY);
CREATE TABLE any (k PRIMARY KEY, end INTEGER);
CREATE TABLE bans (ip INET PRIMARY KEY);
CREATE VIEW of_any AS SELECT only.end FROM any only;
CREATE INDEX by_weight ON hosts (weight DESC, NAME) WHERE up;
CREATE INDEX by_name ON hosts (lower(name));
CREATE INDEX by_hex ON hosts (hex(name));
CREATE VIEW heavy AS SELECT name, count(*) FROM HOSTS WHERE weight > 1 GROUP BY name;
CREATE VIEW heavy_names AS SELECT NAME FROM heavy;
CREATE VIEW by_alias AS SELECT id FROM hosts WHERE alias = 'WEB';
CREATE VIEW alike AS SELECT id FROM hosts WHERE name LIKE 'w%';
CREATE VIEW alike_again AS SELECT * FROM alike;
CREATE VIEW half AS SELECT sum(weight) / 2 AS half FROM hosts;
-- Rows
INSERT INTO loose VALUES (1, NULL), (2, -9223372036854775808), (3, 1.0), (4, '1'), (5, x'00ff'), (6, -0.0), (7, x'');
INSERT INTO "odd ""name""; --
\q" VALUES ('\.', x'5c2e0a', 1.5, 'e', 1, 'one', 'two');
INSERT INTO hosts (id, name, alias, weight, seen, day, token, ip, tags, meta) VALUES
    ('a', 'Web', 'web', 5, '2027-01-05T09:00:00.25+09:00', '2027-01-05', '95988287-2436-4587-8564-51e415501559',
        '10.0.0.1', '{a,"b\\c"}', '{"port": 80, "s": "\n"}'),
    ('b', 'too long', NULL, 4000000000, NULL, NULL, NULL, NULL, NULL, '[1]');
INSERT INTO floats VALUES (-1, 9e999), (-2, -9e999), (-3, 0.1), (-4, 5e-324), (-5, 1.7976931348623157e308), (-6, 2);
INSERT INTO texts VALUES
    (1, '', 'a' || char(0) || 'b'),
    (2, 'it''s' || char(10) || '\n', CAST(x'ff' AS TEXT)),
    (3, char(9, 13, 10, 27) || '\N', 'é'),
    (4, ';' || char(10) || '.quit' || char(10), NULL);
INSERT INTO any VALUES (1, 2), ('1', 3);
INSERT INTO bans VALUES ('10.0.0.1'), ('10.0.0.1/32');
