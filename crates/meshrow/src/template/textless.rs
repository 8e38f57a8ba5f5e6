//! Finds out whether a filter or `~` has made text of a cell that has none: a NULL, or bytes that are not UTF-8.
//!
//! MiniJinja spells those as `None` and with U+FFFD, and has no hook there. So a template that reads such a cell is
//! rendered twice more, with a mask in the cell's place. The first mask has the same spelling, and the second another.
//! A line that differs between the two was made from the spelling.

use std::cell::Cell;
use std::cmp::Ordering;
use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use anyhow::bail;
use minijinja::value::{DynObject, Object, ObjectRepr, ValueKind};
use minijinja::{Environment, Error, Value};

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
    static HAS_READ_ONE: Cell<bool> = const { Cell::new(false) };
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

/// What a row gives out for this cell.
pub fn masked(cell: &Value) -> Value {
    let is_binary = || cell.as_bytes().is_some_and(|it| str::from_utf8(it).is_err());
    if !(cell.is_none() || cell.kind() == ValueKind::Bytes && is_binary()) {
        return cell.clone();
    }
    HAS_READ_ONE.set(true);
    MASKING.get().map_or(cell.clone(), |spelling| Value::from_object(Mask(cell.clone(), spelling)))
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

/// Whether a template has read such a cell since the last call.
pub fn take_has_read_one() -> bool {
    HAS_READ_ONE.take()
}

/// Fails if `text`, which `render` has given, has the spelling of such a cell in it.
pub fn check(text: &str, render: impl Fn() -> Result<String, Error>) -> anyhow::Result<()> {
    SPELT.set(None);
    let (Ok(same), Some(why)) = (with_masks(Some(Spelling::Same), &render), SPELT.get()) else {
        return Ok(());
    };
    // With masks, a comparison may take another branch. So only lines that the real text has count.
    let real = HashSet::<&str>::from_iter(text.lines());
    let other = with_masks(Some(Spelling::Other), &render);
    let Ok(other) = other else { return if same == text { bail!(why) } else { Ok(()) } };
    let mut pairs = same.lines().zip(other.lines().chain([""]));
    match pairs.position(|it| it.0 != it.1 && real.contains(it.0)) {
        Some(at) => bail!("{why}. It would be in line {} of the file", at + 1),
        None => Ok(()),
    }
}
