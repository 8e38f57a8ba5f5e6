//! What can be told from a statement's tokens. SQLite alone decides whether it is valid.

mod command;
mod dialect;
mod footprint;
mod infer;

pub(crate) use command::{Argument, Command, Modes};
pub(crate) use dialect::{Rewrite, lift_constants, translate, without_locking};
pub(crate) use footprint::Footprint;
pub(crate) use infer::{Typer, result_list};
