-- PostgreSQL's catalog, with the columns that clients ask for. The defaults are what holds for
-- every Meshrow object.
CREATE TABLE pg_namespace (oid INT, nspname TEXT, nspowner INT DEFAULT 10, nspacl TEXT);
INSERT INTO pg_namespace (oid, nspname) VALUES (11, 'pg_catalog'), (2200, 'public');

CREATE TABLE pg_am (oid INT, amname TEXT);
INSERT INTO pg_am VALUES (403, 'btree');

CREATE TABLE pg_type (
    oid INT, typname TEXT, typlen INT, typcategory TEXT, typnamespace INT DEFAULT 11,
    typowner INT DEFAULT 10, typtype TEXT DEFAULT 'b', typdelim TEXT DEFAULT ',',
    typrelid INT DEFAULT 0, typelem INT DEFAULT 0, typarray INT DEFAULT 0,
    typnotnull BOOL DEFAULT 0, typbasetype INT DEFAULT 0, typtypmod INT DEFAULT -1,
    typndims INT DEFAULT 0, typcollation INT DEFAULT 0, typdefault TEXT, typinput TEXT DEFAULT ''
);
INSERT INTO pg_type (oid, typname, typlen, typcategory) VALUES
    (16, 'bool', 1, 'B'), (17, 'bytea', -1, 'U'), (20, 'int8', 8, 'N'), (21, 'int2', 2, 'N'),
    (23, 'int4', 4, 'N'), (25, 'text', -1, 'S'), (114, 'json', -1, 'U'), (700, 'float4', 4, 'N'),
    (701, 'float8', 8, 'N'), (1043, 'varchar', -1, 'S'), (1700, 'numeric', -1, 'N'),
    (1082, 'date', 4, 'D'), (1114, 'timestamp', 8, 'D'), (1184, 'timestamptz', 8, 'D'),
    (1186, 'interval', 16, 'T'), (2950, 'uuid', 16, 'U'), (3802, 'jsonb', -1, 'U');

CREATE TABLE pg_class (
    oid INTEGER PRIMARY KEY, relname TEXT, relkind TEXT, relnatts INT, relchecks INT,
    relhasindex BOOL, relam INT, relnamespace INT DEFAULT 2200, relowner INT DEFAULT 10,
    reltype INT DEFAULT 0, reloftype INT DEFAULT 0, reltablespace INT DEFAULT 0,
    relpages INT DEFAULT 0, reltuples REAL DEFAULT -1, reltoastrelid INT DEFAULT 0,
    relpersistence TEXT DEFAULT 'p', relreplident TEXT DEFAULT 'd', relisshared BOOL DEFAULT 0,
    relhasrules BOOL DEFAULT 0, relhastriggers BOOL DEFAULT 0, relhassubclass BOOL DEFAULT 0,
    relrowsecurity BOOL DEFAULT 0, relforcerowsecurity BOOL DEFAULT 0,
    relispartition BOOL DEFAULT 0, relacl TEXT, reloptions TEXT, relpartbound TEXT
);

CREATE TABLE pg_attribute (
    attrelid INT, attnum INT, attname TEXT, atttypid INT, attlen INT, attnotnull BOOL,
    atthasdef BOOL, attgenerated TEXT, atttypmod INT DEFAULT -1, attndims INT DEFAULT 0,
    attcollation INT DEFAULT 0, attidentity TEXT DEFAULT '', attisdropped BOOL DEFAULT 0,
    attislocal BOOL DEFAULT 1, attinhcount INT DEFAULT 0, attstorage TEXT DEFAULT 'p',
    attcompression TEXT DEFAULT '', attstattarget INT DEFAULT -1, attacl TEXT, attoptions TEXT,
    attfdwoptions TEXT, PRIMARY KEY (attrelid, attnum)
);

CREATE TABLE pg_attrdef (adrelid INT, adnum INT, adbin TEXT, PRIMARY KEY (adrelid, adnum));

CREATE TABLE pg_index (
    indexrelid INT, indrelid INT, indnatts INT, indnkeyatts INT, indkey TEXT, indpred TEXT,
    indisprimary BOOL, indisunique BOOL, indisvalid BOOL DEFAULT 1, indisready BOOL DEFAULT 1,
    indimmediate BOOL DEFAULT 1, indisclustered BOOL DEFAULT 0, indisreplident BOOL DEFAULT 0,
    indisexclusion BOOL DEFAULT 0, indexprs TEXT
);

CREATE TABLE pg_constraint (
    oid INT, conname TEXT, contype TEXT, conrelid INT, conindid INT, conkey TEXT,
    connamespace INT DEFAULT 2200, contypid INT DEFAULT 0, conparentid INT DEFAULT 0,
    confrelid INT DEFAULT 0, condeferrable BOOL DEFAULT 0, condeferred BOOL DEFAULT 0,
    convalidated BOOL DEFAULT 1, confkey TEXT, confupdtype TEXT, confdeltype TEXT
);

CREATE TABLE pg_collation (oid INT, collname TEXT, collnamespace INT);
CREATE TABLE pg_description (objoid INT, classoid INT, objsubid INT, description TEXT);
CREATE TABLE pg_tablespace (oid INT, spcname TEXT);
CREATE TABLE pg_enum (oid INT, enumtypid INT, enumsortorder REAL, enumlabel TEXT);
CREATE TABLE pg_range (rngtypid INT, rngsubtype INT);

CREATE TABLE pg_database (
    oid INT DEFAULT 1, datname TEXT, datdba INT DEFAULT 10, encoding INT DEFAULT 6,
    datcollate TEXT DEFAULT 'C', datctype TEXT DEFAULT 'C', datistemplate BOOL DEFAULT 0,
    datallowconn BOOL DEFAULT 1, datacl TEXT
);
INSERT INTO pg_database (datname) VALUES (current_database());

CREATE VIEW pg_tables AS
SELECT 'public' AS schemaname, relname AS tablename, pg_get_userbyid(10) AS tableowner,
    NULL AS tablespace, relhasindex AS hasindexes
FROM pg_class WHERE relkind = 'r';

CREATE VIEW pg_views AS
SELECT 'public' AS schemaname, relname AS viewname, pg_get_userbyid(10) AS viewowner,
    pg_get_viewdef(oid) AS definition
FROM pg_class WHERE relkind = 'v';

CREATE VIEW pg_indexes AS
SELECT 'public' AS schemaname, t.relname AS tablename, i.relname AS indexname, NULL AS tablespace,
    pg_get_indexdef(i.oid) AS indexdef
FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid;

-- A query's `information_schema.` is dropped, so these stand beside the rest.
CREATE VIEW schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name,
    pg_get_userbyid(10) AS schema_owner
FROM pg_namespace;

CREATE VIEW tables AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, relname AS table_name,
    iif(relkind = 'r', 'BASE TABLE', 'VIEW') AS table_type,
    iif(relkind = 'r', 'YES', 'NO') AS is_insertable_into
FROM pg_class WHERE relkind IN ('r', 'v');

CREATE VIEW views AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, viewname AS table_name,
    definition AS view_definition
FROM pg_views;

CREATE VIEW columns AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, relname AS table_name,
    attname AS column_name, attnum AS ordinal_position,
    iif(attgenerated = '', adbin, NULL) AS column_default,
    iif(attnotnull, 'NO', 'YES') AS is_nullable, format_type(atttypid, -1) AS data_type,
    NULL AS character_maximum_length, NULL AS character_octet_length,
    CASE typname WHEN 'int8' THEN 64 WHEN 'float8' THEN 53 END AS numeric_precision,
    iif(typcategory = 'N', 2, NULL) AS numeric_precision_radix,
    iif(typname = 'int8', 0, NULL) AS numeric_scale, NULL AS datetime_precision,
    NULL AS collation_name, NULL AS domain_name, current_database() AS udt_catalog,
    'pg_catalog' AS udt_schema, typname AS udt_name, 'NO' AS is_identity,
    iif(attgenerated = '', 'NEVER', 'ALWAYS') AS is_generated,
    iif(attgenerated = '', NULL, adbin) AS generation_expression,
    iif(relkind = 'r' AND attgenerated = '', 'YES', 'NO') AS is_updatable
FROM pg_class c
JOIN pg_attribute ON attrelid = c.oid
JOIN pg_type t ON t.oid = atttypid
LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
WHERE relkind IN ('r', 'v');

CREATE VIEW table_constraints AS
SELECT current_database() AS constraint_catalog, 'public' AS constraint_schema,
    conname AS constraint_name, current_database() AS table_catalog, 'public' AS table_schema,
    relname AS table_name, iif(contype = 'p', 'PRIMARY KEY', 'CHECK') AS constraint_type,
    'NO' AS is_deferrable, 'NO' AS initially_deferred
FROM pg_constraint JOIN pg_class c ON c.oid = conrelid;

CREATE VIEW key_column_usage AS
SELECT current_database() AS constraint_catalog, 'public' AS constraint_schema,
    conname AS constraint_name, current_database() AS table_catalog, 'public' AS table_schema,
    relname AS table_name, attname AS column_name, part.key + 1 AS ordinal_position,
    NULL AS position_in_unique_constraint
FROM pg_constraint JOIN pg_class c ON c.oid = conrelid, json_each(pg_elements(conkey)) part
JOIN pg_attribute ON attrelid = conrelid AND attnum = part.value
WHERE contype = 'p';
