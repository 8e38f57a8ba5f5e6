-- The part of PostgreSQL's catalog that is supported, in PostgreSQL's dialect. A default is what holds
-- for every object here. Types that only the catalog has, such as aclitem, are given as text.
CREATE TABLE pg_namespace (oid oid, nspname name, nspowner oid DEFAULT 10, nspacl text[]) WITH (oid = 2615);

CREATE TABLE pg_am (oid oid, amname name, amhandler text, amtype "char") WITH (oid = 2601);

CREATE TABLE pg_type (
    oid oid, typname name, typnamespace oid DEFAULT 11, typowner oid DEFAULT 10, typlen int2,
    typbyval bool, typtype "char" DEFAULT 'b', typcategory "char", typispreferred bool,
    typisdefined bool DEFAULT true, typdelim "char" DEFAULT ',', typrelid oid DEFAULT 0, typelem oid,
    typarray oid, typnotnull bool DEFAULT false, typbasetype oid DEFAULT 0, typtypmod int DEFAULT -1,
    typndims int DEFAULT 0, typcollation oid, typdefault text, typacl text[], typinput name
) WITH (oid = 1247);

CREATE TABLE pg_class (
    oid oid, relname name, relnamespace oid DEFAULT 2200, reltype oid DEFAULT 0, reloftype oid DEFAULT 0,
    relowner oid DEFAULT 10, relam oid, reltablespace oid DEFAULT 0, relpages int DEFAULT 0,
    reltuples real DEFAULT -1.0, reltoastrelid oid DEFAULT 0, relhasindex bool,
    relisshared bool DEFAULT false, relpersistence "char" DEFAULT 'p', relkind "char", relnatts int2,
    relchecks int2, relhasrules bool, relhastriggers bool DEFAULT false,
    relhassubclass bool DEFAULT false, relrowsecurity bool DEFAULT false,
    relforcerowsecurity bool DEFAULT false, relispopulated bool DEFAULT true, relreplident "char",
    relispartition bool DEFAULT false, relacl text[], reloptions text[], relpartbound text
) WITH (oid = 1259);

CREATE TABLE pg_attribute (
    attrelid oid, attname name, atttypid oid, attstattarget int DEFAULT -1, attlen int2, attnum int2,
    attndims int, atttypmod int, attstorage "char", attcompression "char" DEFAULT '', attnotnull bool,
    atthasdef bool, attidentity "char" DEFAULT '', attgenerated "char", attisdropped bool DEFAULT false,
    attislocal bool DEFAULT true, attinhcount int DEFAULT 0, attcollation oid, attacl text[],
    attoptions text[], attfdwoptions text[]
) WITH (oid = 1249);

CREATE TABLE pg_attrdef (adrelid oid, adnum int2, adbin text) WITH (oid = 2604);

CREATE TABLE pg_index (
    indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, indisprimary bool,
    indisexclusion bool DEFAULT false, indimmediate bool DEFAULT true, indisclustered bool DEFAULT false,
    indisvalid bool DEFAULT true, indcheckxmin bool DEFAULT false, indisready bool DEFAULT true,
    indislive bool DEFAULT true, indisreplident bool DEFAULT false, indkey int2vector,
    indcollation oidvector, indclass oidvector, indoption int2vector, indexprs text, indpred text
) WITH (oid = 2610);

CREATE TABLE pg_constraint (
    oid oid, conname name, connamespace oid DEFAULT 2200, contype "char",
    condeferrable bool DEFAULT false, condeferred bool DEFAULT false, convalidated bool DEFAULT true,
    conrelid oid, contypid oid DEFAULT 0, conindid oid, conparentid oid DEFAULT 0,
    confrelid oid DEFAULT 0, confupdtype "char" DEFAULT ' ', confdeltype "char" DEFAULT ' ',
    confmatchtype "char" DEFAULT ' ', conislocal bool DEFAULT true, coninhcount int DEFAULT 0,
    connoinherit bool, conkey int2[], confkey int2[]
) WITH (oid = 2606);

CREATE TABLE pg_database (
    oid oid DEFAULT 1, datname name, datdba oid DEFAULT 10, encoding int DEFAULT 6,
    datcollate text DEFAULT 'C.UTF-8', datctype text DEFAULT 'C.UTF-8', datistemplate bool DEFAULT false,
    datallowconn bool DEFAULT true, datconnlimit int DEFAULT -1, dattablespace oid DEFAULT 1663,
    datacl text[]
) WITH (oid = 1262);

CREATE TABLE pg_roles (
    rolname name, rolsuper bool DEFAULT false, rolinherit bool DEFAULT true,
    rolcreaterole bool DEFAULT false, rolcreatedb bool DEFAULT false, rolcanlogin bool DEFAULT true,
    rolreplication bool DEFAULT false, rolconnlimit int DEFAULT -1, rolpassword text DEFAULT '********',
    rolvaliduntil timestamptz, rolbypassrls bool DEFAULT false, rolconfig text[], oid oid DEFAULT 10
) WITH (oid = 12000);

CREATE TABLE pg_collation (oid oid, collname name, collnamespace oid DEFAULT 11) WITH (oid = 3456);
CREATE TABLE pg_opclass (oid oid, opcmethod oid, opcname name, opcdefault bool) WITH (oid = 2616);
CREATE TABLE pg_settings (name text, setting text) WITH (oid = 12005);
CREATE TABLE pg_stat_activity (
    datname name, pid int, usename name, application_name text, client_addr inet, client_port int,
    backend_start timestamptz, query_start timestamptz, wait_event_type text, wait_event text, state text,
    query text, backend_type text
) WITH (oid = 12006);
CREATE TABLE pg_tablespace (oid oid, spcname name) WITH (oid = 1213);

-- These have no rows.
CREATE TABLE pg_auth_members (roleid oid, member oid, grantor oid, admin_option bool) WITH (oid = 1261);
CREATE TABLE pg_available_extensions (name name, default_version text, comment text) WITH (oid = 12002);
CREATE TABLE pg_description (objoid oid, classoid oid, objsubid int, description text) WITH (oid = 2609);
CREATE TABLE pg_enum (oid oid, enumtypid oid, enumsortorder real, enumlabel name) WITH (oid = 3501);
CREATE TABLE pg_extension (oid oid, extname name, extowner oid, extnamespace oid, extversion text) WITH (oid = 3079);
CREATE TABLE pg_foreign_server (oid oid, srvname name) WITH (oid = 1417);
CREATE TABLE pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]) WITH (oid = 3118);
CREATE TABLE pg_inherits (inhrelid oid, inhparent oid, inhseqno int, inhdetachpending bool) WITH (oid = 2611);
CREATE TABLE pg_language (oid oid, lanname name) WITH (oid = 2612);
CREATE TABLE pg_matviews (schemaname name, matviewname name, matviewowner name, definition text) WITH (oid = 12001);
CREATE TABLE pg_policies (
    schemaname name, tablename name, policyname name, permissive text, roles name[], cmd text, qual text,
    with_check text
) WITH (oid = 12003);
CREATE TABLE pg_policy (
    oid oid, polname name, polrelid oid, polcmd "char", polpermissive bool, polroles oid[], polqual text,
    polwithcheck text
) WITH (oid = 3256);
CREATE TABLE pg_proc (
    oid oid, proname name, pronamespace oid, proowner oid, prokind "char", prorettype oid,
    pronargs int2, proargtypes oidvector, prolang oid, provolatile "char", proparallel "char",
    prosecdef bool, proleakproof bool, prosrc text, proacl text[]
) WITH (oid = 1255);
CREATE TABLE pg_publication (
    oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool, pubdelete bool,
    pubtruncate bool, pubviaroot bool
) WITH (oid = 6104);
CREATE TABLE pg_publication_rel (oid oid, prpubid oid, prrelid oid) WITH (oid = 6106);
CREATE TABLE pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid) WITH (oid = 3541);
CREATE TABLE pg_rewrite (oid oid, rulename name, ev_class oid, ev_enabled "char") WITH (oid = 2618);
CREATE TABLE pg_sequence (
    seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8,
    seqcycle bool
) WITH (oid = 2224);
CREATE TABLE pg_sequences (
    schemaname name, sequencename name, sequenceowner name, start_value int8, min_value int8,
    max_value int8, increment_by int8, cycle bool, cache_size int8, last_value int8
) WITH (oid = 12004);
CREATE TABLE pg_statistic_ext (
    oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int,
    stxkeys int2vector, stxkind "char"[]
) WITH (oid = 3381);
CREATE TABLE pg_trigger (
    oid oid, tgrelid oid, tgname name, tgfoid oid, tgenabled "char", tgisinternal bool
) WITH (oid = 2620);

CREATE VIEW pg_catalog.pg_tables AS
SELECT 'public'::name AS schemaname, relname AS tablename, current_user AS tableowner,
    NULL::name AS tablespace, relhasindex AS hasindexes, false AS hasrules, false AS hastriggers,
    false AS rowsecurity
FROM pg_class WHERE relkind = 'r';

-- No statistics are kept.
CREATE VIEW pg_catalog.pg_statio_all_tables AS
SELECT oid AS relid, 'public'::name AS schemaname, relname FROM pg_class WHERE relkind = 'r';

CREATE VIEW pg_catalog.pg_stat_user_indexes AS
SELECT indrelid AS relid, indexrelid, 'public'::name AS schemaname, t.relname, i.relname AS indexrelname
FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid;

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper FROM pg_roles;

CREATE VIEW pg_catalog.pg_views AS
SELECT 'public'::name AS schemaname, relname AS viewname, current_user AS viewowner,
    pg_get_viewdef(oid) AS definition
FROM pg_class WHERE relkind = 'v';

CREATE VIEW pg_catalog.pg_indexes AS
SELECT 'public'::name AS schemaname, t.relname AS tablename, i.relname AS indexname,
    NULL::name AS tablespace, pg_get_indexdef(i.oid) AS indexdef
FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, current_user AS schema_owner,
    NULL::name AS default_character_set_catalog, NULL::name AS default_character_set_schema,
    NULL::name AS default_character_set_name, NULL AS sql_path
FROM pg_namespace;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, 'public'::name AS table_schema, relname AS table_name,
    CASE relkind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
    NULL::name AS self_referencing_column_name, NULL AS reference_generation,
    NULL::name AS user_defined_type_catalog, NULL::name AS user_defined_type_schema,
    NULL::name AS user_defined_type_name,
    CASE relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_insertable_into, 'NO' AS is_typed,
    NULL AS commit_action
FROM pg_class WHERE relkind IN ('r', 'v');

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name,
    definition AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable,
    'NO' AS is_insertable_into, 'NO' AS is_trigger_updatable, 'NO' AS is_trigger_deletable,
    'NO' AS is_trigger_insertable_into
FROM pg_views;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, 'public'::name AS table_schema, relname AS table_name,
    attname AS column_name, attnum::int AS ordinal_position,
    CASE attgenerated WHEN '' THEN adbin END AS column_default,
    CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable,
    CASE typcategory WHEN 'A' THEN 'ARRAY' ELSE format_type(atttypid, NULL) END AS data_type,
    CASE typcategory WHEN 'S' THEN nullif(atttypmod, -1) - 4 END AS character_maximum_length,
    CASE typcategory WHEN 'S' THEN coalesce(4 * (nullif(atttypmod, -1) - 4), 1 << 30) END
        AS character_octet_length,
    CASE typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24
        WHEN 'float8' THEN 53 WHEN 'numeric' THEN (nullif(atttypmod, -1) - 4) >> 16 END AS numeric_precision,
    CASE WHEN typname = 'numeric' THEN 10 WHEN typcategory = 'N' THEN 2 END AS numeric_precision_radix,
    CASE WHEN typname IN ('int2', 'int4', 'int8') THEN 0
        WHEN typname = 'numeric' THEN (nullif(atttypmod, -1) - 4) & 65535 END AS numeric_scale,
    CASE WHEN typname = 'date' THEN 0 WHEN typcategory = 'D' THEN coalesce(nullif(atttypmod, -1), 6) END
        AS datetime_precision,
    NULL AS interval_type, NULL::int AS interval_precision, NULL::name AS character_set_catalog,
    NULL::name AS character_set_schema, NULL::name AS character_set_name, NULL::name AS collation_catalog,
    NULL::name AS collation_schema, NULL::name AS collation_name, NULL::name AS domain_catalog,
    NULL::name AS domain_schema, NULL::name AS domain_name, current_database() AS udt_catalog,
    'pg_catalog'::name AS udt_schema, typname AS udt_name, NULL::name AS scope_catalog,
    NULL::name AS scope_schema, NULL::name AS scope_name, NULL::int AS maximum_cardinality,
    attnum::text::name AS dtd_identifier, 'NO' AS is_self_referencing, 'NO' AS is_identity,
    NULL AS identity_generation, NULL AS identity_start, NULL AS identity_increment,
    NULL AS identity_maximum, NULL AS identity_minimum, 'NO' AS identity_cycle,
    CASE attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END AS is_generated,
    CASE WHEN attgenerated <> '' THEN adbin END AS generation_expression,
    CASE relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_updatable
FROM pg_class c
JOIN pg_attribute ON attrelid = c.oid
JOIN pg_type t ON t.oid = atttypid
LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
WHERE relkind IN ('r', 'v');

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, 'public'::name AS constraint_schema,
    conname AS constraint_name, current_database() AS table_catalog, 'public'::name AS table_schema,
    relname AS table_name, CASE contype WHEN 'p' THEN 'PRIMARY KEY' ELSE 'CHECK' END AS constraint_type,
    'NO' AS is_deferrable, 'NO' AS initially_deferred, 'YES' AS enforced
FROM (
    SELECT conname, contype, conrelid FROM pg_constraint
    UNION ALL
    SELECT concat('2200_', attrelid, '_', attnum, '_not_null')::name, 'c', attrelid
    FROM pg_attribute WHERE attnotnull
) k JOIN pg_class c ON c.oid = conrelid;

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, 'public'::name AS constraint_schema,
    conname AS constraint_name, current_database() AS table_catalog, 'public'::name AS table_schema,
    relname AS table_name, attname AS column_name, array_position(conkey, attnum) AS ordinal_position,
    NULL::int AS position_in_unique_constraint
FROM pg_constraint JOIN pg_class c ON c.oid = conrelid
JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
WHERE contype = 'p';

CREATE VIEW information_schema.constraint_column_usage AS
SELECT current_database() AS table_catalog, 'public'::name AS table_schema, relname AS table_name,
    attname AS column_name, current_database() AS constraint_catalog,
    'public'::name AS constraint_schema, conname AS constraint_name
FROM pg_constraint JOIN pg_class c ON c.oid = conrelid
JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey);
