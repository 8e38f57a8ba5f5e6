//! What can be told from a statement's tokens. SQLite alone decides whether it is valid.

mod command;
mod copy;
mod dialect;
mod infer;

pub(crate) use command::{Argument, Command, Modes};
pub(crate) use copy::{Copy, CopyKind};
pub(crate) use dialect::{Rewrite, lift_constants, translate, without_locking};
pub(crate) use infer::{Typer, result_list};
