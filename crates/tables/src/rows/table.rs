//! Writes merged effects into one user table.

use std::sync::Arc;

use meshrow_core::rows::{Cell, ColumnId, Op, Value};
use meshrow_pages::{Cursor, Editor, Found, Outcome, Pages, Row};
use meshrow_schema::{Catalog, all_of, quote};
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use crate::rows::direct::{Direct, Plan, count_row_through_sql};
use crate::rows::layout::{Column, Layout};
use crate::rows::prepared::Prepared;
use crate::rows::uncomputable::Failing;
use crate::rows::verdicts::RowWrite;
use crate::{Error, Result};

/// Statements kept for one table. Each set of assigned columns needs its own.
const CACHED_SHAPES: usize = 64;
/// A longer row is left to SQL, which keeps to the budgets.
const MAX_COPIED_BYTES: usize = 16 << 10;

struct Shape {
    op: Op,
    columns: Vec<ColumnId>,
    is_checked: bool,
    /// Absent for an update whose columns have all been dropped.
    prepared: Option<Prepared>,
}

pub struct Table {
    pub layout: Arc<Layout>,
    /// Whether its effects were made for another definition, and so must pass this one's constraints.
    pub is_checked: bool,
    direct: Option<Direct>,
    pub plan: Plan,
    shapes: Vec<Shape>,
    select: Option<Prepared>,
    probe: Option<Prepared>,
}

impl Table {
    pub fn new(layout: Arc<Layout>) -> Self {
        Self {
            layout,
            direct: None,
            plan: Plan::default(),
            is_checked: false,
            shapes: Vec::new(),
            select: None,
            probe: None,
        }
    }

    /// For a table that is written in these batches.
    pub fn sharing(self, direct: &Direct) -> Self {
        Self { direct: Some(direct.clone()), ..self }
    }

    /// Runs one effect, less its cells of dropped columns, and says whether it found or made a row.
    pub fn write(
        &mut self,
        conn: &Connection,
        op: Op,
        key: &[Value],
        cells: &[Cell],
    ) -> Result<bool> {
        RowWrite::lend(op, key, cells, |write| self.apply(conn, write))
    }

    /// The same for borrowed values. Every merged row that no lane writes comes here.
    pub fn apply(&mut self, conn: &Connection, write: RowWrite) -> Result<bool> {
        let layout = &*self.layout;
        let write = RowWrite { cells: &layout.completed(write.op, write.cells)?, ..write };
        if let Some(direct) = &self.direct {
            let edit = |editor: &mut _, pages: &mut _, table: &meshrow_pages::Table| {
                write.edit((editor, pages), (table.into(), layout))
            };
            if !self.is_checked
                && let Some(found) = direct.edit((conn, &layout.name), &mut self.plan, edit)?
            {
                return Ok(found);
            }
            count_row_through_sql();
            direct.begin_sql_step()?;
        }
        let (op, key) = (write.op, Vec::from_iter(write.key.iter().map(|it| it.to_value())));
        let cells = Vec::from_iter(write.cells.iter().map(|it| (it.0, it.1.to_value())));
        match self.run(conn, op, &key, &cells) {
            Err(Error::Client(_)) if !self.is_checked => {
                self.write_in_any_case(conn, op, &key, &cells)
            }
            outcome => outcome,
        }
    }

    /// Replaces the whole row, without the indexes and generated columns that raise an error on it.
    #[cold]
    fn write_in_any_case(
        &mut self,
        conn: &Connection,
        op: Op,
        key: &[Value],
        cells: &[Cell],
    ) -> Result<bool> {
        let (catalog, layout) = (Catalog::load(conn)?, self.layout.clone());
        let missing = || Error::Unappliable(format!("{} is not in the catalog", layout.name));
        let table = catalog.table_by_id(layout.id).ok_or_else(missing)?;
        let ids = || layout.columns.iter().map(|column| column.id);
        let old: Option<Vec<Cell>> = self.read(conn, key)?.map(|row| ids().zip(row).collect());
        let mut new = match (op, &old) {
            (Op::Insert, _) => layout.key_columns().map(|it| it.id).zip(key.to_vec()).collect(),
            (_, Some(old)) => old.clone(),
            (_, None) => return Ok(false),
        };
        for (id, value) in cells {
            match new.iter_mut().find(|cell| cell.0 == *id) {
                Some(_) if op == Op::Insert => {}
                Some(cell) => cell.1 = value.clone(),
                None => new.push((*id, value.clone())),
            }
        }
        let deleted = old.map(|old| (Op::Delete, old));
        let writes = deleted.into_iter().chain((op != Op::Delete).then_some((Op::Insert, new)));
        let failing = |(op, row): (_, Vec<_>)| Ok((op, Failing::on(conn, table, &row)?, row));
        let writes = writes.map(failing).collect::<Result<Vec<_>>>()?;
        if writes.iter().all(|(_, failing, _)| failing.is_empty()) {
            // If SQLite has compiled the statement again, it has got its `CHECK`s back.
            self.shapes.clear();
            return self.run(conn, op, key, cells);
        }
        for (op, failing, row) in writes {
            let part = |column: &Column| row.iter().find(|cell| cell.0 == column.id);
            let key: Vec<_> =
                layout.key_columns().filter_map(part).map(|it| it.1.clone()).collect();
            failing.give_way(conn, || {
                self.shapes.clear();
                self.run(conn, op, &key, if op == Op::Insert { &row } else { &[] })
            })?;
        }
        Ok(true)
    }

    fn run(&mut self, conn: &Connection, op: Op, key: &[Value], cells: &[Cell]) -> Result<bool> {
        let columns = || cells.iter().map(|cell| cell.0);
        let fits = |shape: &Shape| {
            (shape.op, shape.is_checked) == (op, self.is_checked)
                && shape.columns.iter().copied().eq(columns())
        };
        let index = match self.shapes.iter().position(fits) {
            Some(index) => index,
            None => self.compile(conn, op, columns().collect())?,
        };
        let Some(prepared) = &mut self.shapes[index].prepared else {
            return self.has(conn, key);
        };
        let values = key.iter().chain(cells.iter().map(|cell| &cell.1));
        Ok(prepared.execute(values.map(Value::as_ref))? > 0)
    }

    /// Sets a row to what [`read`](Self::read) gave elsewhere, for a table with the same columns.
    pub fn set(&mut self, conn: &Connection, key: &[Value], row: Option<Vec<Value>>) -> Result<()> {
        let layout = &self.layout;
        let fits = |row: &Vec<Value>| {
            row.len() == layout.columns.len() && layout.same_key(key, &layout.key_of(row))
        };
        if !row.as_ref().is_none_or(fits) {
            return Err(Error::Unappliable(format!("a row does not fit {}", layout.name)));
        }
        self.write(conn, Op::Delete, key, &[])?;
        if let Some(row) = row {
            let key = self.layout.key_of(&row);
            let cells: Vec<_> = self.layout.columns.iter().map(|c| c.id).zip(row).collect();
            self.write(conn, Op::Insert, &key, &cells)?;
        }
        Ok(())
    }

    /// All of a row's stored columns, in the layout's order.
    pub fn read(&mut self, conn: &Connection, key: &[Value]) -> Result<Option<Vec<Value>>> {
        let layout = &self.layout;
        let select = match &mut self.select {
            Some(select) => select,
            None => {
                let columns: Vec<_> = layout.columns.iter().map(|c| quote(&c.name)).collect();
                let (columns, table) = (columns.join(", "), quote(&layout.name));
                let sql = format!("SELECT {columns} FROM main.{table} WHERE {}", by_key(layout));
                self.select.insert(Prepared::new(conn, &sql)?)
            }
        };
        let mut run = select.run(key.iter().map(Value::as_ref))?;
        Ok(run
            .step()?
            .then(|| (0..layout.columns.len()).map(|at| run.get(at).to_value()).collect()))
    }

    /// Gives `keep` each row whose key begins with just these values, read without SQL. Says `false` if that
    /// cannot be done, if a row is long, or if `keep` does.
    pub fn rows_by_key(
        &mut self,
        conn: &Connection,
        key: &[ValueRef<'_>],
        keep: impl FnMut(&Row) -> bool,
    ) -> Result<bool> {
        let Some(direct) = &self.direct else { return Ok(false) };
        let layout = &*self.layout;
        let read = direct.edit((conn, &layout.name), &mut self.plan, |editor, pages, table| {
            find_rows((editor, pages), (layout, table), key, keep)
        })?;
        Ok(read.is_some())
    }

    pub fn has(&mut self, conn: &Connection, key: &[Value]) -> Result<bool> {
        let probe = match &mut self.probe {
            Some(probe) => probe,
            None => {
                let (table, filter) = (quote(&self.layout.name), by_key(&self.layout));
                let sql = format!("SELECT 1 FROM main.{table} WHERE {filter}");
                self.probe.insert(Prepared::new(conn, &sql)?)
            }
        };
        probe.run(key.iter().map(Value::as_ref))?.step()
    }

    /// One cell of a row, unless the row or the column is gone.
    pub fn cell(
        &mut self,
        conn: &Connection,
        key: &[Value],
        id: ColumnId,
    ) -> Result<Option<Value>> {
        let (at, row) = (self.layout.position(id), self.read(conn, key)?);
        Ok(at.zip(row).map(|(at, mut row)| row.swap_remove(at)))
    }

    fn compile(&mut self, conn: &Connection, op: Op, columns: Vec<ColumnId>) -> Result<usize> {
        let sql = statement(&self.layout, op, &columns);
        let is_checked = self.is_checked;
        let prepare = |sql: String| match is_checked {
            true => Ok(Prepared::first(conn, &sql)?.0),
            false => prepare_unchecked(conn, &sql),
        };
        let prepared = sql.map(prepare).transpose()?;
        if self.shapes.len() == CACHED_SHAPES {
            self.shapes.swap_remove(fastrand::usize(..CACHED_SHAPES));
        }
        self.shapes.push(Shape { op, columns, is_checked, prepared });
        Ok(self.shapes.len() - 1)
    }
}

/// See [`Table::rows_by_key`].
pub fn find_rows(
    (editor, pages): (&mut Editor, &mut impl Pages),
    (layout, table): (&Layout, &meshrow_pages::Table),
    key: &[ValueRef<'_>],
    mut keep: impl FnMut(&Row) -> bool,
) -> meshrow_pages::Result<Outcome> {
    let mut keep = |row: &Row| match row.record().len() <= MAX_COPIED_BYTES && keep(row) {
        true => Outcome::Done,
        false => Outcome::Declined,
    };
    if key.len() == layout.key.len() {
        return Ok(match &editor.get(pages, table, key.iter().copied())? {
            Found::Row(row) => keep(row),
            Found::Missing => Outcome::Missing,
            Found::Declined => Outcome::Declined,
        });
    }
    let mut cursor = Cursor::new(table.tree());
    let mut has_more = cursor.seek(pages, key)?;
    while has_more && let Some(entry) = cursor.entry(pages)? {
        let row = table.row(entry)?;
        let parts = || layout.key.iter().filter_map(|it| row.get(it.position)).zip(key);
        // A real may equal an integer.
        if parts().any(|(part, _)| matches!(part, ValueRef::Real(_))) {
            return Ok(Outcome::Declined);
        }
        if parts().any(|(part, given)| part != *given) {
            break;
        }
        if keep(&row) == Outcome::Declined {
            return Ok(Outcome::Declined);
        }
        drop(row);
        has_more = cursor.next(pages)?;
    }
    Ok(Outcome::Done)
}

/// Leaves out `CHECK` constraints. The origin has run them, and one with an `IN` list builds a
/// temporary table for every row.
///
/// The pragma acts when it is compiled. Running it as well would expire every statement, this one
/// included. Should SQLite compile this one again, it only gets its checks back.
fn prepare_unchecked(conn: &Connection, sql: &str) -> Result<Prepared> {
    Prepared::new(conn, "PRAGMA ignore_check_constraints = ON")?;
    // A statement that does not compile holds up its own transaction, and not the whole node.
    let prepared = Prepared::first(conn, sql).map(|(prepared, _)| prepared);
    Prepared::new(conn, "PRAGMA ignore_check_constraints = OFF")?;
    prepared
}

fn by_key(layout: &Layout) -> String {
    let parts = layout.key.iter().zip(layout.key_columns()).zip(1..);
    let terms = parts.map(|((part, column), number)| {
        format!("{} = ?{number} COLLATE {}", quote(&column.name), part.collation.name())
    });
    all_of(&terms.collect::<Vec<_>>())
}

/// The key's values are its first parameters, and the cells follow.
fn statement(layout: &Layout, op: Op, columns: &[ColumnId]) -> Option<String> {
    let table = quote(&layout.name);
    let cells = columns.iter().zip(layout.key.len() + 1..);
    let cells =
        cells.filter_map(|(id, number)| Some((&layout.columns[layout.position(*id)?], number)));
    match op {
        Op::Insert => {
            let all = layout.key_columns().zip(1..).chain(cells.filter(|(c, _)| !c.in_key));
            let (names, values): (Vec<_>, Vec<_>) =
                all.map(|(column, number)| (quote(&column.name), format!("?{number}"))).unzip();
            let (names, values) = (names.join(", "), values.join(", "));
            Some(format!("INSERT OR REPLACE INTO main.{table} ({names}) VALUES ({values})"))
        }
        Op::Update => {
            let sets: Vec<_> = cells.map(|(c, n)| format!("{} = ?{n}", quote(&c.name))).collect();
            // OR FAIL spares SQLite a statement journal. The store undoes failures by itself.
            let (empty, sets, filter) = (sets.is_empty(), sets.join(", "), by_key(layout));
            (!empty).then(|| format!("UPDATE OR FAIL main.{table} SET {sets} WHERE {filter}"))
        }
        Op::Delete => Some(format!("DELETE FROM main.{table} WHERE {}", by_key(layout))),
    }
}
