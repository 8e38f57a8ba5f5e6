# Changing a column

**In short.** Migration tools need `ALTER COLUMN`, but another node may hold rows that the new definition would refuse. So we allow only changes that loosen a column. One node works out the table's new definition, and all nodes store that same text.

A column takes only the changes that no stored or late row can break: another default, no `NOT NULL`, no `CHECK`, a wider type.

## A step is the table's new statement

The planner edits the stored `CREATE TABLE`, checks that the key and every affinity stay, and the decree carries the result. Each node puts
that text into `sqlite_schema`. So no node parses the `ALTER`, and a later release may edit differently without nodes drifting apart.
An earlier release would run the step as DDL and fail, hence format 4.

## Defaults

Writes carry every column's value, so a default matters in only two places after the origin.

- **Rows from before `ADD COLUMN`** store nothing for it, and SQLite shows them whatever default the statement has now. So the change first
  adds and drops a spare column, which makes SQLite write every row in full. That reuses the path of `DROP COLUMN` for large tables.
  The catalog does not say which columns were added, so this is skipped only for those that cannot have been.
- **A late insert from before `ADD COLUMN`** must end as it did on nodes that had it in time. The catalog keeps `first_default`, and
  the store fills it in.

We rejected leaving the first default in the file and applying the new one in the node. It needs no rewrite, but every kind of insert would have to be
edited, and the file's schema would mislead the programs that read it.

## In the simulator

Its tables have no types or defaults, and a model of those would test only the model. So one of the store's tests gives each simulated node a real store, which takes real DDL and rows in the order of that node's log.
One or two of five nodes write while they are cut off through each change. Snapshots are left to the tests on processes.

## Not done

A `CHECK` cannot be replaced by a weaker one, since that needs a proof that the old one implies the new.
