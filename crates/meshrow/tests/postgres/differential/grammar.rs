//! Templates of statements, from the listed grammar and from outside it.
//!
//! In a template, `<x>` stands for an expression of the type with the letter x, and `[a|b]` for a choice.
//! A capital letter asks for one that can be an operand. `<!>` has any type, `<?>` is a string or a
//! parameter without one, and `<*>`, `<=>` and `<~>` have one type throughout their template. `#a` is a
//! table or view, and `^` a key. The characters 1 to 4 stand for `|`, `[`, `]` and a line end.

pub const SCHEMA: &str = "
    CREATE TABLE a (id BIGINT PRIMARY KEY, i BIGINT, f DOUBLE PRECISION, s TEXT, b BOOLEAN, d DATE,
        t TIMESTAMP, z TIMESTAMPTZ, u UUID, j JSONB, k JSON, y BYTEA, n BIGINT NOT NULL DEFAULT 7);
    CREATE TABLE o (id BIGINT PRIMARY KEY, i BIGINT, f DOUBLE PRECISION, s TEXT, b BOOLEAN, d DATE,
        t TIMESTAMP(3), z TIMESTAMPTZ, u UUID, j JSONB, k JSON, y BYTEA, n BIGINT NOT NULL DEFAULT 7);
    CREATE INDEX a_s ON a (s); CREATE INDEX a_z ON a (z); CREATE INDEX o_i ON o (i);
    CREATE VIEW v AS SELECT * FROM o WHERE id % 3 <> 0";
pub const ZONES: &[&str] =
    &["'UTC'", "'America/New_York'", "'Asia/Kolkata'", "'Europe/London'", "-7"];

pub struct Type {
    pub letter: char,
    pub name: &'static str,
    pub oid: u32,
    pub constants: &'static str,
    pub forms: &'static str,
}

/// Constants are divided by `;`, and forms by line ends.
pub const TYPES: &[Type] = &[
    Type {
        letter: 'i',
        name: "bigint",
        oid: 20,
        constants: "0;1;2;3;-1;-7;10;42;80;1000",
        forms: "<i> [+|-] <i>
            <i> % 100 * 3
            <i> [/|%] nullif(<i>, 0)
            - <i>
            (<i> [&|\u{1}] <i>)
            abs(<i>)
            mod(<i>, 7)
            [length|char_length|octet_length](<s>)
            [length|octet_length](<y>)
            position(<S> in <S>)
            strpos(<s>, <s>)
            (<n> % 1000)::[int|bigint|smallint]
            CAST(least(greatest(<f>, -1e6), 1e6) AS [integer|int8])
            <B>::int
            (<d> - <d>) % 1000
            <I>::text::bigint
            (SELECT count(*) FROM o q WHERE q.i [<|=|>=] <I>)
            (SELECT [min|max](q.i) FROM a q WHERE q.s <> <S>)
            (SELECT q.i FROM o q WHERE q.id = <I>)",
    },
    Type {
        letter: 'n',
        name: "numeric",
        oid: 1700,
        constants: "0.0;2.5;-2.5;2.7;1.50;0.001;-0.3333;12345.678;1e3;9999.99995",
        forms: "<n> [+|-|*] <n>
            <n> [+|*] <i>
            <N> [/|%] nullif(<n>, 0)
            <I>::numeric / [3|4|7000]
            [round|floor|ceil|ceiling|trunc|abs](<n>)
            round(<n>, [0|2|-1|5])
            <N>::numeric(40, 2)
            <F>::numeric
            extract([year|month|day|dow|isodow|doy|week|quarter|epoch] from [<d>|<t>|<z>])
            extract([hour|minute|second] from [<t>|<z>])
            extract([epoch|day|hour|minute|second|month|year] from <v>)
            (SELECT [sum|avg](q.i) FROM a q WHERE q.id > <I>)",
    },
    Type {
        letter: 'f',
        name: "float8",
        oid: 701,
        constants: "0;0.25;-1.5;2.5;3.5;0.1;1e15;123456.789;1e-5;100",
        forms: "<f> [+|-|*] [<f>|<i>|<n>]
            <F> / nullif(<f>, 0)
            [round|floor|ceil|trunc|abs](<f>)
            [floor|round](<i>)
            sqrt(abs(<f>))
            power(<I> % 10, 2)
            [<I>|<N>]::[float8|double precision|float]
            (<I>::real / 7)
            (<I>::real / 3::real)::float8
            <F>::text::float8
            date_part('[epoch|day|second]', [<t>|<z>|<d>])",
    },
    Type {
        letter: 's',
        name: "text",
        oid: 25,
        constants: ";a;A;abc;Abc;_acme;a%c;it's;é;Émile; x ;a*[b]?;80;a,b,c;a\\b;ß😀;--;/*",
        forms: "<S> \u{1}\u{1} [<S>|<I>|<N>|<B>|<D>|<Z>|<U>]
            1 + 2 \u{1}\u{1} <S>
            [lower|upper|trim|btrim|ltrim|rtrim](<s>)
            trim([both|leading|trailing] 'a ' from <S>)
            [ltrim|btrim](<s>, <s>)
            [substr|left|right](<s>, <I>::int)
            substr(<s>, <I>::int, [0|1|3])
            substring(<S> from [-1|0|2] for 2)
            replace(<s>, <s>, <s>)
            split_part(<s>, [','|''|'b'], [1|2|-1])
            concat(<s>, [<i>|<b>|<f>|<d>|<z>|<j>], NULL)
            [<I>|<N>|<F>|<B>|<D>|<T>|<Z>|<U>|<J>|<K>|<V>|<Y>]::[text|varchar|varchar(3)]
            [<J>|<K>] ->> ['port'|'a'|'s'|'x'|0|-1]
            [<J>|<K>] #>> ['{a,0}'|'{a,-1,x}'|'{port}'|'{1}'|'{}']
            array_to_string([array_append|array_remove](ARRAY\u{2}<s>, 'a'\u{3}, <s>), ',')
            jsonb_typeof(<j>)
            json_typeof(<k>)
            [E'\\u00e9\\n'|E'a\\'b;'|$$a';b$$|$q$x$q$]::text",
    },
    Type {
        letter: 'b',
        name: "boolean",
        oid: 16,
        constants: "true;false;t;no;1;OFF",
        forms: "<b> [AND|OR] <b>
            <b> [AND|OR] <b>
            NOT <b>
            <*> [=|<>|!=|<|<=|>|>=] <*>
            <*> [=|<>|<|>] <?>
            <*> IS [NOT |]DISTINCT FROM <*>
            <*> [NOT |]BETWEEN <*> AND <*>
            <*> [NOT |]IN (<*>, <?>, [<*>|NULL])
            <*> [= ANY|<> ALL](ARRAY\u{2}<*>, <*>\u{3})
            <*> IS [NOT |]NULL
            <I> [= ANY|<> ALL](<{>)
            [<I>|<N>|<F>] [=|<|>=] [<I>|<N>|<F>]
            [<D>|<T>|<Z>] [=|<|>=] [<D>|<T>|<Z>]
            <Z> > [now()|CURRENT_TIMESTAMP|CURRENT_DATE|LOCALTIMESTAMP] + '300 years'::interval
            <B> IS [NOT |][TRUE|FALSE|UNKNOWN]
            <S> [NOT |][LIKE|ILIKE] ['a%'|'\\_acme%'|'_'|'%É%'|'%*\u{2}%'|'a\\%c'|'a!%_' ESCAPE '!'|'%']
            <S> [LIKE|ILIKE] (left(replace(<s>, '\\', ''), 1) \u{1}\u{1} '%')
            starts_with(<s>, <s>)
            (<I>, <S>) [=|<|>=|<>] (<I>, <S>)
            (<I>, <B>) IN ((1, true), (<i>, <b>))
            <J> [=|<>|@>|<@] <J>
            <J> ? ['a'|'port'|'x']
            <J> [?\u{1}|?&] ['{a,port}'|'{x,NULL}'|'{}'|ARRAY\u{2}<s>, 'a'\u{3}]
            ARRAY\u{2}<S>::text, 'a'\u{3} [@>|<@|&&] [ARRAY\u{2}<S>::text\u{3}|'{a,abc}'|'{}']
            <J> ->> 'port' = '80'
            [NOT |]EXISTS (SELECT 1 FROM o q WHERE q.i = <I>)
            <I> [IN|NOT IN|= ANY] (SELECT q.i FROM v q WHERE q.b)
            <N> IN (SELECT q.i FROM a q ORDER BY q.id LIMIT 5)",
    },
    Type {
        letter: 'd',
        name: "date",
        oid: 1082,
        constants: "2027-01-05;2027-03-14;2024-02-29;1999-12-31;2027-1-31;2027-11-07 23:00:00+09",
        forms: "<D> [+|-] (<I> % 400)::int
            1 + <D>
            [<T>|<Z>]::date
            CAST(<z> AS date)
            date([<t>|<z>])
            <D>::text::date",
    },
    Type {
        letter: 't',
        name: "timestamp",
        oid: 1114,
        constants: "2027-01-05 09:00:00;2027-03-14 02:30;2027-11-07T01:30:00.250;2024-02-29;\
                    1999-12-31 23:59:59.999999;2027-01-31 12:00:00+09",
        forms: "[<T>|<D>] [+|-] <V>
            <V> + <T>
            [<D>|<Z>]::timestamp
            <T>::timestamp([0|2])
            date_trunc('[second|minute|hour|day|week|month|quarter|year]', <t>)
            <Z> AT TIME ZONE '[UTC|Asia/Tokyo|America/New_York]'",
    },
    Type {
        letter: 'z',
        name: "timestamptz",
        oid: 1184,
        constants: "2027-01-05 09:00:00+09;2027-01-05T00:00:00.000Z;2027-03-14 02:30:00;2027-03-28;\
                    2027-11-07 01:30:00.5;2024-02-29 10:00:00.123456-03:30;2027-03-13 12:00 UTC",
        forms: "<Z> [+|-] <V>
            <Z> + '[1 day|30 days|1 month]'
            [<D>|<T>]::[timestamptz|timestamp with time zone]
            <Z>::text::timestamptz
            date_trunc('[minute|hour|day|week|month|year]', [<z>|<d>])
            <T> AT TIME ZONE '[UTC|Europe/Paris]'
            to_timestamp(<I> * 1000.5)",
    },
    Type {
        letter: 'v',
        name: "interval",
        oid: 1186,
        constants: "30 days;1 day;24 hours;1 mon;-1 year 2 months;01:02:03.5;1.5 days;2 weeks ago;\
                    1 days 3600.000000 seconds;-3 days +04:05;90 min;0;1.5 months;10s",
        forms: "<V> [+|-] <V>
            - <V>
            <V> [*|/] [2|0.5|7]
            (<I> % 10) * interval '1 hour'
            INTERVAL '3' [DAY|HOUR|MONTH]
            [<T>|<Z>] - [<T>|<Z>]
            ((<I> % 50) \u{1}\u{1} ' days')::interval",
    },
    Type {
        letter: 'u',
        name: "uuid",
        oid: 2950,
        constants: "9598828724364587856451e415501559;A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11;\
                    {a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11};00000000-0000-0000-0000-000000000001",
        forms: "upper(<U>::text)::uuid",
    },
    Type {
        letter: 'j',
        name: "jsonb",
        oid: 3802,
        constants: DOCUMENTS,
        forms: "<J> -> ['a'|'port'|0|1]
            <K>::jsonb
            <J> #> ['{a,2}'|'{a,b}'|'{-1}']
            <J> \u{1}\u{1} <J>
            (<J> \u{1}\u{1} '{}') - ['a'|'port'|<S>]
            jsonb_set(<J> \u{1}\u{1} '{}', ['{0}'|'{-9}'|'{5}'|'{2,0}'|'{1,7}'|'{}'], <J>[|, false])
            jsonb_set(jsonb_build_object('d', <J>), ['{d,0}'|'{e}'|'{e,1}'|'{d,-1}'], <J>[|, false])
            [to_jsonb|jsonb_build_array]([<i>|<n>|<s>|<z>|<j>])",
    },
    Type {
        letter: 'k',
        name: "json",
        oid: 114,
        constants: DOCUMENTS,
        forms: "<K> -> ['a'|'port'|0|-1]
            <J>::json
            to_json([<i>|<n>|<f>|<s>|<b>|<d>|<t>|<z>|<v>|<u>|<j>|<k>|<y>|ARRAY\u{2}<t>, <t>\u{3}])
            json_build_array([|<i>, <z>|<k>, NULL, 'a'])
            json_build_object([|'a', <f>, 'port', <s>|'a', <j>])
            (SELECT json_agg([q.z|q.s|q.j|q.f] ORDER BY q.id) FROM o q WHERE q.id < <I>)",
    },
    Type { letter: 'y', name: "bytea", oid: 17, constants: "\\x00ff;abc;\\x;a\\\\b\\001", forms: "<Y> \u{1}\u{1} <Y>" },
];
pub const DOCUMENTS: &str = r#"{"port": 80, "a": [1, 2.5, {"x": null}]};{"port":"80","s":"é\n\"","a":{"b":true}};[1,"a",[2]];"x";null;7;{};{"bb":1,"a":[1.50,1e2],"bb":false};{"a": [1]};[1];true"#;
/// The types that can be sorted.
pub const ORDERED: &str = "iiissnfbdtzzvuy";
/// Those in which equal values are also spelt alike, so that no answer depends on which row came first.
pub const PLAIN: &str = "iissbdtzuy";

/// Forms that every type has. `@` is the type's letter.
pub const SHARED: &str = "coalesce(<@>, <@>)
    CASE WHEN <b> THEN <@> [ELSE <@> |]END
    CASE <i> WHEN 1 THEN <@> WHEN <i> THEN <@> END";

pub const READS: &str = "SELECT <!>, <!>
    SELECT <!>, <!> AS \"Named\" FROM #a WHERE <b>
    SELECT <!> FROM #a
    SELECT <!> FROM #a
    SELECT * FROM #a WHERE <b>
    SELECT id FROM #a WHERE <b>
    SELECT id, s FROM #a WHERE [id = 3|s = 'abc'|b = 'true'|i > -1 AND f < 2.5|z >= '2027-01-05'|n = 7 - 0]
    SELECT id, n, i, <!> FROM #a ORDER BY <*> [ASC|DESC|NULLS FIRST|DESC NULLS LAST|], id [LIMIT 3|OFFSET 2|LIMIT ALL|LIMIT NULL OFFSET 1|FETCH FIRST 2 ROWS ONLY|]
    SELECT <*> AS w, id FROM #a ORDER BY [1|w] [DESC|], 2
    SELECT id FROM #a WHERE id % 2 = $ AND (<b>) ORDER BY id FOR [UPDATE|SHARE|NO KEY UPDATE] LIMIT 1
    SELECT DISTINCT <=> FROM #a
    SELECT DISTINCT ON (w) <=> AS w, id, <!> FROM #a ORDER BY 1 [DESC|NULLS FIRST|], [<*> DESC, |]id [LIMIT 2|]
    SELECT DISTINCT ON (b, i % 2) id, count(*) OVER () FROM #a ORDER BY i % 2, b DESC, id DESC
    SELECT x.id, w.* FROM #a [CROSS JOIN LATERAL|, LATERAL] (SELECT <!> AS p, q.* FROM o q WHERE q.i <= x.i ORDER BY q.id LIMIT 2) w
    SELECT x.id, w.c + 1, w.m FROM #a LEFT JOIN LATERAL (SELECT count(*) AS c, max(q.z) AS m FROM o q WHERE q.s <> x.s GROUP BY q.b) w ON [true|w.c > 1]
    SELECT count(*), count([DISTINCT |]<*>), [sum|avg]([<i>|<n>]), [min|max]([<i>|<s>|<d>|<z>|round(<n>, 1)]) FROM #a [WHERE <b>|]
    SELECT <=> AS w, count(*) FILTER (WHERE <b>), [bool_and|bool_or](<b>), string_agg(<s>, ',' ORDER BY id DESC), sum(n / 4::float8) FROM #a GROUP BY [1|w] [HAVING count(*) > 1|]
    SELECT round(<n>, 1), count(*) FROM #a GROUP BY 1 ORDER BY 1
    SELECT id, [row_number()|rank()|dense_rank()|count(*)|sum(i)|avg(n)|max(s)] OVER ([PARTITION BY b|] ORDER BY <*> [DESC|], id) FROM #a
    SELECT id, [lag(z)|lead(s)|first_value(d)|last_value(i)|sum(i)] OVER (ORDER BY f, id [ROWS BETWEEN 1 PRECEDING AND CURRENT ROW|]) FROM #a
    SELECT x.id, p.id, <!> FROM %x [JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN] %p ON x.i = p.i [AND x.id < p.id|] WHERE <b> ORDER BY 1, 2 DESC
    SELECT * FROM a [JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN] o USING ([id|i|s, b|z])
    SELECT count(*) FROM a w, a x [CROSS JOIN o p|RIGHT JOIN o p ON x.i = p.i] WHERE w.id < 3
    SELECT <~> FROM #a [UNION|UNION ALL|INTERSECT|EXCEPT] SELECT [<~>|NULL] FROM #a ORDER BY 1 [DESC|] [LIMIT 4|]
    SELECT <i> FROM #a UNION ALL (SELECT [<n>|<f>] FROM #a ORDER BY id LIMIT 2)
    WITH w(p, q) AS (SELECT id, <*> FROM #a) SELECT w.*, q IS NULL FROM w WHERE p > 2 ORDER BY q, p
    SELECT w.p::text, w.id FROM (SELECT <!> AS p, id FROM #a) w ORDER BY 1, 2
    WITH RECURSIVE r(c, d) AS (SELECT 1, <d> UNION ALL SELECT c + 1, d + 1 FROM r WHERE c < 4) SELECT * FROM r
    VALUES (<*>, 1), (<*>, 2.5) ORDER BY 1, 2
    SELECT /* a /* nested; */ comment */ [1 / <I>|<S>::int|<S>::date|<S>::uuid|<S>::boolean|2147483647 + <I>::int]";

/// Each session writes its own half of the keys, `$`, so that PostgreSQL never makes one wait.
pub const WRITES: &str = "INSERT INTO [a|o] VALUES (^, <i> % 50, <f> + 0, left(<s>, 9), <b>, <d>, <t>, <z>, <u>, <j>, <k>, <y>) ON CONFLICT DO NOTHING
    INSERT INTO [a|o] (id, i, f, s, b, d, t, z, u, j, k, y, n) VALUES (^, ?i, ?f, ?s, ?b, ?d, ?t, ?z, ?u, ?j, ?k, ?y, DEFAULT) ON CONFLICT (id) DO UPDATE SET s = excluded.s, z = excluded.z, j = excluded.j, d = excluded.d, t = excluded.t, f = excluded.f, y = excluded.y RETURNING *
    INSERT INTO public.a AS x (id, i, s) VALUES (^, 2.5, <I> % 100) ON CONFLICT (id) DO UPDATE SET i = (x.i + excluded.i) % 50 WHERE x.b RETURNING id, x.i / 2
    INSERT INTO o (id, z, d) VALUES (^, ?d, <z>), (^, <t>, NULL)
    INSERT INTO o (id, i, z, b) SELECT id, <n> % 50, ?z, <b> FROM #a WHERE id % 2 = $ AND (<b>) ON CONFLICT DO NOTHING
    UPDATE #w SET i = <i> % 50, s = left(<s>, 9), b = <b> WHERE id % 2 = $ AND <B> [RETURNING id, <!>|]
    UPDATE #w SET [u = ?u|z = ?z|(d, n) = (?d, DEFAULT)|k = j|t = z|f = i / 4.0] WHERE id = ^
    UPDATE a x SET i = (SELECT sum(q.i) % 50 FROM a q WHERE q.id <= x.id) WHERE id % 2 = $
    UPDATE a SET s = o.s, i = o.i FROM o WHERE o.id = a.id AND a.id % 2 = $ RETURNING a.id, a.s
    DELETE FROM #w WHERE id % 2 = $ AND id % 5 = 1 AND <B> [RETURNING *|]
    WITH w AS (SELECT min(id) AS m FROM o WHERE id % 2 = $) DELETE FROM a USING w WHERE a.id = w.m + 4";

/// Expressions that are not listed, or that mix types as PostgreSQL may not allow.
pub const OUTSIDE: &str = "<!> [+|-|*|/|%|^|&|<<|#|=|<|\u{1}\u{1}|->|->>|@>|?|~|LIKE|AND|IS DISTINCT FROM] [<!>|<?>]
    [<?>|NULL] [+|-|*|=|\u{1}\u{1}|->>|@>] <!>
    <!> [+|*|=|LIKE|IS NULL =|IS DISTINCT FROM|\u{1}\u{1}|AND NOT] <!> [-|<|IS NULL OR|\u{1}\u{1}|= NOT|^|BETWEEN 1 AND] <!>
    [-|+|~|@ |@|NOT ]<!>
    [<!>|<?>]::[int|smallint|real|numeric|text|char(3)|char|boolean|date|time|timestamptz|interval|uuid|json|jsonb|bytea|money|inet|int\u{2}\u{3}|oid|name]
    [abs|round|sign|length|lower|md5|date|json|hex|quote|sqrt|ln|ascii|reverse|initcap|to_json|isfinite|ceil|trim|format|to_hex|json_array_length|jsonb_array_length|octet_length|to_timestamp|json_typeof|concat|\"time\"]([<!>|<?>])
    [coalesce|nullif|greatest|least|round|trunc|substr|substring|left|power|mod|date_trunc|date_part|ltrim|strpos|concat_ws|age|format|timezone]([<!>|<?>], [<!>|<?>])
    CASE WHEN <b> THEN <!> ELSE [<!>|<?>] END
    [<!>|<?>] [IN|NOT IN] ([<!>|<?>], <!>)
    (SELECT [sum|avg|min|max|count|bool_or|bit_or|stddev]([q.i|q.s|q.b|q.d|q.u|q.j|q.y|q.i::real|q.t - q.t]) FROM o q)
    '[Jan 5 2027|infinity|epoch|20270105|2027-01-05 09:00 PST|01/05/2027|P1D|1-2|NaN|0x10|1e400| 12 |2027-01-05 BC|12027-01-05|1 day 2|2027-01-05 9|2027-01-05 10:30.5|.5|5.|+5|2027-01-05T10:00-3|1 decade|2027-01-05 10:00 pm|3 4:05:06]'::[date|timestamptz|interval|numeric|float8|int]
    [x'41'|B'101'|x'ff'::int|N'a'|U&'\\0041'|'a'\u{4}'b'|ROW(1, 2)|(1, 2)|ARRAY\u{2}1\u{3}|(ARRAY\u{2}1, 2\u{3})\u{2}1\u{3}|CURRENT_TIME IS NULL|-2 ^ 2|2 ^ -1|1 - -1|5 % -2|1<-1|- 2::text::int|1 ISNULL|1 NOTNULL|user IS NULL]
    <S> [SIMILAR TO 'a%'|~* 'A'|~~ 'a%'|COLLATE \"C\" < 'b'|^@ 'a'|LIKE ANY (ARRAY\u{2}'a%'\u{3})|LIKE <S>]
    <J> [- 'a'|#> '{a,0}'|#>> '{a}'|->> '$.port'|?\u{1} '{a}'|@? '$.a']
    <I> [BETWEEN SYMMETRIC 5 AND 1|> ANY (SELECT i FROM o)|< ALL (ARRAY\u{2}1, 2\u{3})]";

pub const OUTSIDE_READS: &str = "SELECT DISTINCT ON (b) b, id FROM a ORDER BY b, id
    SELECT b, count(*) FROM a GROUP BY [ROLLUP (b)|GROUPING SETS ((b), ())|DISTINCT b|(b, i)]
    SELECT count(*) FROM [generate_series(1, 3)|unnest(ARRAY\u{2}1\u{3})|ONLY a|a NATURAL JOIN v|a, LATERAL (SELECT a.i) w|a TABLESAMPLE SYSTEM (100)|(a JOIN o USING (id)) w|a total(x)|a JOIN o JOIN v ON o.id = v.id ON a.id = o.id]
    SELECT * FROM [json_each|jsonb_each|json_each_text]('{\"a\": \"x\"}')
    SELECT e.value FROM a, json_each(a.k) e WHERE json_typeof(a.k) = 'object'
    SELECT i FROM a [EXCEPT|INTERSECT] ALL SELECT i FROM o
    SELECT [a|ctid IS NULL|FROM|ALL i|i glob|i AS order|count(*) total|1 HAVING true|time(0) '10:00'|char(2) 'a'|@i|(a).i] FROM a
    [TABLE o|(SELECT 1) ORDER BY 1|SELECT|SELECT 1 LIMIT 0.6|SELECT id FROM a ORDER BY id USING >]
    WITH total(x) AS (SELECT 1), hex(y) AS MATERIALIZED (SELECT 2) SELECT 5 / 2.0, x FROM total
    SELECT id FROM a ORDER BY b FETCH FIRST 1 ROW WITH TIES
    SELECT id, sum(i) OVER w FROM a WINDOW w AS (ORDER BY id)
    SELECT [<!>, count(*)|count(sum(i))|rank()|DISTINCT k|ifnull(i, 0)|count(i, f)|nope.i] FROM #a [|GROUP BY b|ORDER BY 9]
    SELECT id FROM #a WHERE [<!>|count(*) > 0|rank() OVER () = 1|i = (SELECT 1, 2)|i IN (SELECT 1, 2)|<?>]
    SELECT [ARRAY\u{2}<=>, <=>\u{3}|array_agg(<=> ORDER BY id)|unnest(ARRAY\u{2}<*>, <*>\u{3})|(ARRAY\u{2}<*>, <*>\u{3})\u{2}<i>\u{3}|<N>::numeric(3, 1)] FROM #a
    SELECT <+> FROM #a WHERE id = 3
    SELECT <+> FROM #a
    SELECT <+> FROM #a
    SELECT <+> FROM #a
    SELECT <+>
    SELECT <+>
    SELECT <+>
    SELECT <+>";
