// Writes a row of typed values, or checks that all rows read the same.
// The arguments are a node's URL, and `write` or `read`.

import assert from "node:assert/strict";
import pg from "pg";

process.env.TZ = "Asia/Tokyo";
const moment = new Date("2027-01-05T00:00:00.250Z");
const row = {
  at: moment,
  wall: moment,
  day: new Date(2027, 0, 5),
  id: "95988287-2436-4587-8564-51e415501559",
  ok: true,
  doc: { port: 80, tags: ["é", null, 1.5] },
};

const client = new pg.Client({ connectionString: process.argv[2] });
await client.connect();
if (process.argv[3] === "write") {
  const insert = "INSERT INTO typed VALUES ('node', $1, $2, $3, $4, $5, $6)";
  await client.query(insert, Object.values(row));
} else {
  const select = `SELECT at, wall, day, id, ok, doc FROM typed
    WHERE at = $1 AND wall = $2 AND day = $3 AND id = $4 AND ok = $5 AND doc = $6`;
  assert.deepEqual((await client.query(select, Object.values(row))).rows, Array(5).fill(row));
}
await client.end();
