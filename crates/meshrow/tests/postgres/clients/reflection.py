"""SQLAlchemy reflects a table, and asyncpg looks up the type of an array."""

import asyncio
import sys
from ipaddress import ip_address

import asyncpg
import sqlalchemy
from sqlalchemy.ext.asyncio import create_async_engine

SCHEMA = """
    CREATE TABLE hosts (
        id INTEGER PRIMARY KEY, name VARCHAR(9) DEFAULT 'new' CHECK (name <> ''),
        ip INET, ports INTEGER[]);
    CREATE INDEX by_name ON hosts (name DESC, id)"""


def sqlalchemy_reflects(url: str) -> None:
    engine = sqlalchemy.create_engine(url.replace("postgresql:", "postgresql+psycopg:"))
    with engine.begin() as conn:
        conn.exec_driver_sql(SCHEMA)
    table = sqlalchemy.Table("hosts", sqlalchemy.MetaData(), autoload_with=engine)
    types = [column.type.compile(engine.dialect) for column in table.columns]
    assert types == ["INTEGER", "VARCHAR(9)", "INET", "INTEGER[]"], types
    assert {it.name for it in table.constraints} == {"hosts_pkey", "hosts_name_check"}
    [index] = sqlalchemy.inspect(engine).get_indexes("hosts")
    assert index["column_names"] == ["name", "id"]
    assert index["column_sorting"] == {"name": ("desc",)}


async def sqlalchemy_reflects_through_asyncpg(url: str) -> None:
    engine = create_async_engine(url.replace("postgresql:", "postgresql+asyncpg:"))
    tables = sqlalchemy.MetaData()
    async with engine.connect() as conn:
        await conn.run_sync(tables.reflect)
    await engine.dispose()
    [table] = tables.tables.values()
    assert table.columns.keys() == ["id", "name", "ip", "ports"]
    assert {it.name for it in table.constraints} == {"hosts_pkey", "hosts_name_check"}
    assert [it.name for it in table.indexes] == ["by_name"]


async def asyncpg_sends_an_array(url: str) -> None:
    conn = await asyncpg.connect(url)
    given = (1, "a", ip_address("10.0.0.1"), [80, None])
    await conn.execute("INSERT INTO hosts VALUES ($1, $2, $3, $4)", *given)
    [row] = await conn.fetch("SELECT * FROM hosts WHERE id = ANY($1)", [1, 2])
    assert tuple(row.values()) == given
    await conn.reset()


sqlalchemy_reflects(sys.argv[1])
asyncio.run(sqlalchemy_reflects_through_asyncpg(sys.argv[1]))
asyncio.run(asyncpg_sends_an_array(sys.argv[1]))
