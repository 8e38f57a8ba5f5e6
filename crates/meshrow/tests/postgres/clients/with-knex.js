// Knex migrates a database and queries it. The argument is the database's URL.

import assert from "node:assert/strict";
import knex from "knex";

const db = knex({ client: "pg", connection: process.argv[2] });

/** @type {Record<string, import("knex").Knex.Migration>} */
const migrations = {
  "1_services": {
    up: (db) =>
      db.schema.createTable("services", (table) => {
        table.uuid("id").primary().defaultTo(db.fn.uuid());
        table.string("app", 20).notNullable().index();
        table.integer("weight").notNullable().defaultTo(1);
        table.smallint("port");
        table.bigInteger("bytes");
        table.float("load");
        table.boolean("up").defaultTo(true);
        table.enu("state", ["on", "off"]);
        table.jsonb("meta");
        table.binary("key");
        table.specificType("tags", "text[]");
        table.text("old");
        table.timestamps(true, true);
      }),
    down: (db) => db.schema.dropTable("services"),
  },
  "2_routes": {
    up: (db) =>
      db.schema.createTable("routes", (table) => {
        table.string("host");
        table.string("path");
        table.string("app");
        table.primary(["host", "path"]);
      }),
    down: (db) => db.schema.dropTableIfExists("routes"),
  },
  "3_zones": {
    up: (db) =>
      db.schema.alterTable("services", (table) => {
        table.string("zone").defaultTo("fra");
        table.integer("rack");
        table.setNullable("app");
        table.renameColumn("old", "note");
      }),
    down: (db) =>
      db.schema.alterTable("services", (table) => {
        table.dropColumns("zone", "rack");
        table.renameColumn("note", "old");
      }),
  },
};
const config = {
  migrationSource: {
    getMigrations: async () => Object.keys(migrations),
    getMigrationName: (/** @type {string} */ name) => name,
    getMigration: async (/** @type {string} */ name) => migrations[name],
  },
};

const names = Object.keys(migrations);
assert.deepEqual(await db.migrate.latest(config), [1, names]);
assert.deepEqual((await db.migrate.latest(config))[1], []);
assert.equal((await db("services").columnInfo("zone")).maxLength, 255);

const web = { app: "web", weight: 2, port: 80, load: 0.25, meta: { a: [1] }, tags: ["a,b", "é"] };
const added = await db("services")
  .insert([web, { app: "api", bytes: "9007199254740993", key: Buffer.from([0, 255]) }])
  .returning("*");
assert.deepEqual(await db("services").where({ id: added[0].id }).first(Object.keys(web)), web);
assert.equal(added[0].weight + 1, 3);
assert.deepEqual([added[1].bytes, added[1].key], ["9007199254740993", Buffer.from([0, 255])]);
assert.ok(added[1].up === true && Math.abs(added[1].created_at - Date.now()) < 600_000);

for (const app of ["api", "web"]) {
  await db("routes").insert({ host: "a", path: "/", app }).onConflict(["host", "path"]).merge();
}
await db.transaction(async (trx) => {
  await trx("services").where("app", "web").forUpdate();
  await trx("services").whereIn("app", ["web"]).increment("weight", 5);
  const inner = trx.transaction((inner) => inner("services").update({ state: "broken" }));
  await assert.rejects(inner, { code: "23514" });
});
const joined = db("routes").join("services", "routes.app", "services.app").select("host", "weight");
assert.deepEqual(await joined, [{ host: "a", weight: 7 }]);
assert.deepEqual(await db("services").count().sum("weight").max("weight"), [
  { count: "2", sum: "8", max: 7 },
]);
assert.deepEqual(await db("services").orderBy("app").limit(1).offset(1).pluck("app"), ["web"]);
const found = db("services")
  .whereILike("app", "W%")
  .whereJsonSupersetOf("meta", { a: [1] });
assert.equal(await found.del(), 1);

assert.deepEqual((await db.migrate.down(config))[1], ["3_zones"]);
assert.deepEqual(await db.migrate.up(config), [2, ["3_zones"]]);
assert.deepEqual((await db.migrate.rollback(config, true))[1], [...names].reverse());
assert.equal(await db.schema.hasTable("services"), false);
await db.destroy();
