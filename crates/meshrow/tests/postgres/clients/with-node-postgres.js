// Uses two nodes, whose URLs are the arguments, the way node-postgres's users do.

import assert from "node:assert/strict";
import pg from "pg";

/** @param {pg.Pool} pool @returns {Promise<void>} */
async function valuesSurvive(pool) {
  const row = {
    id: "007",
    n: "9007199254740993",
    r: 0.1,
    b: Buffer.from([0, 255]),
    ok: false,
    doc: { a: [1] },
  };
  const insert = "INSERT INTO things (id, n, r, b, ok, doc) VALUES ($1, $2, $3, $4, $5, $6)";
  assert.equal((await pool.query(insert, Object.values(row))).rowCount, 1);
  const text = "SELECT id, n, r, b, ok, doc FROM things WHERE id = $1";
  for (const name of [undefined, "by-id", "by-id"]) {
    assert.deepEqual((await pool.query({ name, text, values: [row.id] })).rows, [row]);
  }
  const grouped = "SELECT $2::text AS message FROM accounts GROUP BY balance HAVING count(*) > $1";
  assert.deepEqual((await pool.query(grouped, [1, "hello"])).rows, [{ message: "hello" }]);
}

/** @param {pg.Pool} pool @returns {Promise<string>} the token of the last write */
async function transactionsAreWhole(pool) {
  const client = await pool.connect();
  try {
    for (const amount of [101, 30]) {
      await client.query("BEGIN");
      await client.query("UPDATE accounts SET balance = balance + $1 WHERE id = 2", [amount]);
      const debit = client.query("UPDATE accounts SET balance = balance - $1 WHERE id = 1", [
        amount,
      ]);
      await (amount > 100 ? assert.rejects(debit, { code: "23514" }) : debit);
      assert.equal((await client.query("COMMIT")).command, amount > 100 ? "ROLLBACK" : "COMMIT");
    }
    return (await client.query("SHOW meshrow.token")).rows[0]["meshrow.token"];
  } finally {
    client.release();
  }
}

const pool = new pg.Pool({ connectionString: process.argv[2] });
await valuesSurvive(pool);
const token = await transactionsAreWhole(pool);
await pool.end();

const far = new pg.Client({
  connectionString: process.argv[3],
  options: `-c meshrow.after=${token}`,
});
await far.connect();
const balances = await far.query({ text: "SELECT balance FROM accounts", rowMode: "array" });
assert.deepEqual(balances.rows, [["70"], ["130"]]);
await far.end();
