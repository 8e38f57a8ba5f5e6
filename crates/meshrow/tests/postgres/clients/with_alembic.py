"""Alembic takes an application's models through three versions, and the ORM uses each.

The argument is a database's URL, with SQLAlchemy's name for the driver.
"""

import sys
import tempfile
import uuid
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import sqlalchemy as sa
from alembic import command
from alembic.config import Config
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql as pg

ENV = """
from alembic import context
given = context.config.attributes
with given["engine"].connect() as connection:
    context.configure(connection, target_metadata=given["models"], compare_server_default=True)
    with context.begin_transaction():
        context.run_migrations()
"""
ROWS = 250
engine = sa.create_engine(sys.argv[1])


def models(version: int) -> sa.MetaData:
    metadata, is_first = sa.MetaData(), version == 1
    hosts = sa.Table(
        "hosts",
        metadata,
        sa.Column(
            "id", sa.Uuid, primary_key=True, server_default=sa.func.gen_random_uuid()
        ),
        sa.Column(
            "name", sa.String(20 if is_first else 200), nullable=False, index=True
        ),
        sa.Column(
            "weight", sa.Integer if is_first else sa.BigInteger, nullable=not is_first
        ),
        sa.Column("zone", sa.Text, server_default="fra" if is_first else "ams"),
        sa.Column("port", sa.SmallInteger, server_default="80"),
        sa.Column("slots", sa.BigInteger, server_default="0"),
        sa.Column("load", sa.Float, server_default="0.5"),
        sa.Column("up", sa.Boolean, nullable=False, server_default=sa.true()),
        sa.Column("seen", sa.DateTime(timezone=True), server_default=sa.func.now()),
        sa.Column("made", sa.DateTime, server_default=sa.func.current_timestamp()),
        sa.Column("day", sa.Date, server_default=sa.func.current_date()),
        sa.Column("meta", pg.JSONB, server_default="{}"),
        sa.Column("tags", pg.ARRAY(sa.Text), server_default="{}"),
        sa.Column("ip", pg.INET),
        sa.Column("key", sa.LargeBinary),
        sa.Column(
            "state", sa.Enum("on", "off", native_enum=False, create_constraint=True)
        ),
        sa.Column("spare", sa.BigInteger, sa.Computed("slots - 1", persisted=True)),
        sa.Column("old" if version < 3 else "new", sa.Text),
        sa.CheckConstraint("weight >= 0", name="not_negative"),
    )
    sa.Index("by_load", hosts.c.load.desc(), hosts.c.name, postgresql_where=hosts.c.up)
    sa.Index("by_lower_name", sa.func.lower(hosts.c.name))
    if version == 2:
        sa.Table(
            "Routes",
            metadata,
            sa.Column("host", sa.Text, primary_key=True),
            sa.Column("order", sa.Integer, primary_key=True),
            sa.Column("target", sa.Uuid, index=True),
        )
    return metadata


def use(hosts: sa.Table) -> None:
    class Host:
        id: uuid.UUID
        weight: int
        seen: datetime
        tags: list[str]
        meta: dict[str, Any]

    orm.registry().map_imperatively(Host, hosts)
    with orm.Session(engine) as session:
        rows = [
            {"name": f"h{n:03}", "weight": n, "tags": ["a,b", str(n)]}
            for n in range(ROWS)
        ]
        added = session.scalars(sa.insert(Host).returning(Host), rows).all()
        added[7].meta = {"port": 443}
        assert abs((datetime.now(UTC) - added[0].seen).total_seconds()) < 600
        session.commit()
        in_parts = (
            sa.select(Host).order_by(hosts.c.name).execution_options(yield_per=40)
        )
        weights = []
        for host in session.scalars(in_parts):
            weights.append(host.weight)
            host.weight += 1
        assert weights == list(range(ROWS))
        session.commit()
        found = session.scalars(
            sa.select(Host).where(hosts.c.meta["port"].as_integer() == 443)
        )
        assert [(it.weight, it.tags) for it in found] == [(8, ["a,b", "7"])]
        tagged = sa.select(hosts.c.name).where(hosts.c.tags.contains(["9"]))
        assert session.scalars(tagged).all() == ["h009"]


with tempfile.TemporaryDirectory() as folder:
    config = Config(Path(folder, "alembic.ini"), attributes={"engine": engine})
    command.init(config, f"{folder}/migrations")
    Path(folder, "migrations/env.py").write_text(ENV)
    config = Config(Path(folder, "alembic.ini"), attributes={"engine": engine})
    for version in [1, 2, 3]:
        config.attributes["models"] = models(version)
        command.revision(config, autogenerate=True)
        command.upgrade(config, "head")
        command.check(config)
        if version == 1:
            use(models(1).tables["hosts"])
    reflected = sa.Table("hosts", sa.MetaData(), autoload_with=engine)
    with engine.connect() as connection:
        total = connection.scalar(sa.select(sa.func.sum(reflected.c.weight)))
    assert total == sum(range(ROWS + 1))
    # As on a new fleet, all versions go in one transaction.
    models(3).drop_all(engine)
    command.stamp(config, "base")
    command.upgrade(config, "head")
    command.check(config)
    command.downgrade(config, "-1")
    assert sa.inspect(engine).has_table("Routes")
