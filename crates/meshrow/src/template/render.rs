//! Turns templates and results into text.

use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use meshrow_client::{Params, Statement, Value as Cell};
use minijinja::syntax::SyntaxConfig;
use minijinja::value::{Enumerator, Object, Rest, ValueKind};
use minijinja::{Environment, Error, ErrorKind, UndefinedBehavior, Value};
use parking_lot::Mutex;

use super::{Job, guards, printing, textless};
use crate::target::read_text;

pub struct Templates {
    environment: Environment<'static>,
    names: Vec<String>,
    asked: Arc<Mutex<Asked>>,
}

/// What `sql()` knows, and has been asked, in one attempt.
#[derive(Default)]
struct Asked {
    known: Vec<(Statement, Value)>,
    used: Vec<Statement>,
    is_lacking: bool,
}

pub struct Attempt {
    /// The queries that were run, in order, with none twice.
    pub used: Vec<Statement>,
    /// One for each template, or nothing if the last query's result was not given.
    pub texts: anyhow::Result<Option<Vec<String>>>,
}

impl Templates {
    pub fn load(jobs: &[Job]) -> anyhow::Result<Self> {
        let (mut environment, asked) = (Environment::new(), Arc::<Mutex<Asked>>::default());
        // Two jobs may share a template, and the output's extension says how to escape.
        let names = Vec::from_iter(
            jobs.iter().map(|it| format!("{}:{}", it.input.display(), it.output.display())),
        );
        environment.set_syntax(SyntaxConfig::builder().keep_trailing_newline(true).build()?);
        environment.set_undefined_behavior(UndefinedBehavior::Strict);
        environment.set_debug(false);
        printing::set_up(&mut environment);
        textless::set_up(&mut environment);
        let shared = asked.clone();
        environment.add_function("sql", move |sql: &str, params: Rest<Value>| {
            let params = params.iter().map(cell).collect::<Result<_, _>>()?;
            shared.lock().rows(Statement::with_params(sql, Params::Positional(params)))
        });
        for (job, name) in jobs.iter().zip(&names) {
            let source = read_text(&job.input)?.replace("\r\n", "\n");
            let source = printing::with_real_autoescape(name, &source);
            // A mistake is reported as the template was written.
            environment.template_from_named_str(name, &source)?;
            let source = guards::add(&source, environment.syntax())?;
            environment.add_template_owned(name.clone(), source)?;
        }
        Ok(Self { environment, names, asked })
    }

    /// It stops at the first query whose result is not `known`.
    pub fn render(&self, known: Vec<(Statement, Value)>) -> Attempt {
        *self.asked.lock() = Asked { known, ..Asked::default() };
        let render = |name: &String| self.environment.get_template(name)?.render(());
        let texts: Result<Vec<_>, Error> = self.names.iter().map(render).collect();
        let Asked { used, is_lacking, .. } = std::mem::take(&mut *self.asked.lock());
        let texts =
            if is_lacking { Ok(None) } else { texts.map(Some).map_err(|it| self.explain(it)) };
        Attempt { used, texts }
    }

    /// MiniJinja does not say which value is undefined.
    fn explain(&self, error: Error) -> anyhow::Error {
        let line = || {
            let template = self.environment.get_template(error.name()?).ok()?;
            let line = template.source().lines().nth(error.line()?.checked_sub(1)?)?;
            Some(format!("{:.200}", guards::remove(line).trim()))
        };
        match line().filter(|_| error.kind() == ErrorKind::UndefinedError) {
            Some(line) => {
                anyhow!("{error}. Check the names of the columns and variables in: {line}")
            }
            None => error.into(),
        }
    }
}

impl Asked {
    fn rows(&mut self, statement: Statement) -> Result<Value, Error> {
        let rows = self.known.iter().find(|it| it.0 == statement).map(|it| it.1.clone());
        if !self.used.contains(&statement) {
            self.used.push(statement);
        }
        self.is_lacking |= rows.is_none();
        rows.ok_or_else(|| invalid("the query has not run yet"))
    }
}

pub fn invalid(why: &'static str) -> Error {
    Error::new(ErrorKind::InvalidOperation, why)
}

fn cell(value: &Value) -> Result<Cell, Error> {
    Ok(match value.kind() {
        ValueKind::None => Cell::Null,
        ValueKind::Bool => Cell::Integer(value.is_true().into()),
        ValueKind::Number if value.is_integer() => Cell::Integer(value.clone().try_into()?),
        ValueKind::Number => Cell::Real(value.clone().try_into()?),
        ValueKind::String => Cell::Text(value.to_string()),
        ValueKind::Bytes => Cell::Blob(value.as_bytes().unwrap_or_default().to_vec()),
        ValueKind::Undefined => return Err(invalid("a parameter of sql() is undefined")),
        _ => return Err(invalid("sql() takes each parameter as an argument of its own")),
    })
}

/// A result as a template sees it: a list of rows with named columns.
pub fn rows(columns: Vec<String>, rows: Vec<(u64, Vec<Cell>)>) -> anyhow::Result<Value> {
    let twice = columns.iter().enumerate().find(|(at, name)| columns[..*at].contains(name));
    if let Some((_, name)) = twice {
        return Err(anyhow!("two columns are called {name}: rename one with AS"));
    }
    let columns: Arc<[Value]> = columns.into_iter().map(Value::from).collect();
    let value = |cell| match cell {
        Cell::Null => Value::from(()),
        Cell::Integer(it) => Value::from(it),
        Cell::Real(it) => Value::from(it),
        Cell::Text(it) => Value::from(it),
        Cell::Blob(it) => Value::from_bytes(it),
    };
    let row = |(_, cells): (u64, Vec<Cell>)| {
        ensure!(cells.len() == columns.len(), "a row has {} cells", cells.len());
        Ok(Value::from_object(Row {
            columns: columns.clone(),
            cells: cells.into_iter().map(value).collect(),
        }))
    };
    let rows: anyhow::Result<Vec<_>> = rows.into_iter().map(row).collect();
    rows.map(Value::from).context("the result does not fit its columns")
}

#[derive(Debug)]
struct Row {
    columns: Arc<[Value]>,
    cells: Vec<Value>,
}

impl Object for Row {
    fn get_value(self: &Arc<Self>, key: &Value) -> Option<Value> {
        self.get_value_by_str(key.as_str()?)
    }

    fn get_value_by_str(self: &Arc<Self>, key: &str) -> Option<Value> {
        self.columns.iter().position(|it| it.as_str() == Some(key)).map(|at| self.cells[at].clone())
    }

    fn enumerate(self: &Arc<Self>) -> Enumerator {
        Enumerator::Values(self.columns.to_vec())
    }
}
