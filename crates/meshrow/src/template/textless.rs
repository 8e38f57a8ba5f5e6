//! Finds out whether a filter or `~` has made text of a cell that has none: a NULL, or bytes that are not UTF-8.
//!
//! MiniJinja spells those as `None` and with U+FFFD, and has no hook there. So a template that reads such a cell is
//! rendered twice more, with a mask in the cell's place. The first mask has the same spelling, and the second another.
//! A line that differs between the two was made from the spelling.
//!
//! A mask may compare otherwise than its cell, and so change a line. So each column is also masked by itself.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;
use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use anyhow::bail;
use minijinja::value::{DynObject, Object, ObjectRepr, ValueKind};
use minijinja::{Environment, Error, State, Value, filters};

pub const NULL: &str = "a value to print is NULL: test it with `is none`, or use coalesce()";
pub const BINARY: &str = "a value to print has bytes that are not UTF-8: select hex() of it";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Spelling {
    Same,
    Other,
}

thread_local! {
    /// That of the masks which rows give out, if they do.
    static MASKING: Cell<Option<Spelling>> = const { Cell::new(None) };
    /// The one column that has masks, unless all do.
    static ONLY: RefCell<Option<Value>> = const { RefCell::new(None) };
    /// The columns in which such a cell has been read.
    static READ: RefCell<Vec<Value>> = const { RefCell::new(Vec::new()) };
    /// What is wrong with the cell behind the last mask that was spelt.
    static SPELT: Cell<Option<&'static str>> = const { Cell::new(None) };
}

#[derive(Debug)]
struct Mask(Value, Spelling);

impl Object for Mask {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }

    fn is_true(self: &Arc<Self>) -> bool {
        self.0.is_true()
    }

    fn custom_cmp(self: &Arc<Self>, other: &DynObject) -> Option<Ordering> {
        Some(self.0.cmp(&other.downcast_ref::<Self>()?.0))
    }

    fn render(self: &Arc<Self>, out: &mut fmt::Formatter) -> fmt::Result {
        SPELT.set(Some(if self.0.is_none() { NULL } else { BINARY }));
        match self.1 {
            Spelling::Same => write!(out, "{}", self.0),
            Spelling::Other => out.write_str("?"),
        }
    }
}

pub fn set_up(environment: &mut Environment) {
    environment.add_test("none", |value: &Value| unmasked(value, Value::is_none));
    // These make 0 of a NULL. The other spelling is the other kind of 0, which compares the same.
    for (name, filter, other) in [
        ("int", Value::from_function(filters::int), Value::from(0.0)),
        ("float", Value::from_function(filters::float), Value::from(0)),
    ] {
        environment.add_filter(name, move |state: &mut State, value: &Value| {
            match value.downcast_object_ref::<Mask>().filter(|it| it.0.is_none()) {
                Some(Mask(_, Spelling::Other)) => return Ok(other.clone()),
                Some(_) => SPELT.set(Some(NULL)),
                None => {}
            }
            unmasked(value, |value| filter.call(state, std::slice::from_ref(value)))
        });
    }
}

/// Has `sort` order the list that comes first in `given` by its real cells.
pub fn in_real_order(
    mut given: Vec<Value>,
    sort: impl FnOnce(&[Value]) -> Result<Value, Error>,
) -> Result<Value, Error> {
    let (Some(spelling), Some(list)) = (MASKING.get(), given.first_mut()) else {
        return sort(&given);
    };
    let has_masks = list.try_iter()?.any(|it| it.downcast_object_ref::<Mask>().is_some());
    *list = list.try_iter()?.map(|it| unmasked(&it, Value::clone)).collect();
    let mask = |it| {
        if has_masks && has_no_text(&it) { Value::from_object(Mask(it, spelling)) } else { it }
    };
    Ok(with_masks(None, || sort(&given))?.try_iter()?.map(mask).collect())
}

/// A mask equals no constant, so the template that is rendered with masks asks `is none` instead.
pub fn for_masks(source: &str) -> String {
    let mut source = source.to_owned();
    for (sign, test) in [("==", " is none"), ("!=", " is not none")] {
        for constant in [" none", " None", "none", "None"] {
            source = source.replace(&format!("{sign}{constant}"), test);
        }
    }
    source
}

fn has_no_text(cell: &Value) -> bool {
    let is_binary = || cell.as_bytes().is_some_and(|it| str::from_utf8(it).is_err());
    cell.is_none() || cell.kind() == ValueKind::Bytes && is_binary()
}

/// What a row gives out for this cell.
pub fn masked(column: &Value, cell: &Value) -> Value {
    if !has_no_text(cell) {
        return cell.clone();
    }
    READ.with_borrow_mut(|read| {
        if !read.contains(column) {
            read.push(column.clone());
        }
    });
    let spelling =
        MASKING.get().filter(|_| ONLY.with_borrow(|only| only.iter().all(|it| it == column)));
    spelling.map_or(cell.clone(), |spelling| Value::from_object(Mask(cell.clone(), spelling)))
}

/// Gives the real value, and its real cells, to `work` that knows what to do with such cells.
pub fn unmasked<T>(value: &Value, work: impl FnOnce(&Value) -> T) -> T {
    with_masks(None, || work(value.downcast_object_ref::<Mask>().map_or(value, |it| &it.0)))
}

fn with_masks<T>(spelling: Option<Spelling>, work: impl FnOnce() -> T) -> T {
    let before = MASKING.replace(spelling);
    let outcome = work();
    MASKING.set(before);
    outcome
}

/// The columns in which a template has read such a cell since the last call.
pub fn take_read_columns() -> Vec<Value> {
    READ.take()
}

/// Fails if `text`, which `render` has given, has the spelling of such a cell of the `columns` in it.
pub fn check(
    text: &str,
    columns: Vec<Value>,
    render: impl Fn() -> Result<String, Error>,
) -> anyhow::Result<()> {
    if columns.is_empty() || check_masked(text, None, &render)? || columns.len() == 1 {
        return Ok(());
    }
    columns.into_iter().try_for_each(|it| check_masked(text, Some(it), &render).map(drop))
}

/// Says whether the masks have left the text as it is, so that all of it was checked.
fn check_masked(
    text: &str,
    only: Option<Value>,
    render: &impl Fn() -> Result<String, Error>,
) -> anyhow::Result<bool> {
    SPELT.set(None);
    ONLY.set(only);
    let Ok(same) = with_masks(Some(Spelling::Same), render) else { return Ok(false) };
    let Some(why) = SPELT.get() else { return Ok(same == text) };
    // With masks, a comparison may take another branch. So only lines that the real text has count.
    let real = HashSet::<&str>::from_iter(text.lines());
    let other = with_masks(Some(Spelling::Other), render);
    let Ok(other) = other else { return if same == text { bail!(why) } else { Ok(false) } };
    let mut pairs = same.lines().zip(other.lines().chain([""]));
    match pairs.position(|it| it.0 != it.1 && real.contains(it.0)) {
        Some(at) => bail!("{why}. It would be in line {} of the file", at + 1),
        None => Ok(same == text),
    }
}
