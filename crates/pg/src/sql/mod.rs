//! Splits, classifies and rewrites statements from their tokens, without a full parse.

mod command;
mod constants;
mod copy;
mod cursors;
mod ddl;
mod dialect;
mod infer;
mod lexer;
mod locking;
mod search_path;
mod several;
mod syntax;
mod tables;
mod words;

pub(crate) use command::{Argument, Command, Modes};
pub(crate) use constants::{Lifted, lift_constants};
pub(crate) use copy::{Copy, CopyKind};
pub(crate) use cursors::CursorCommand;
pub(crate) use ddl::{check_query, check_stored, checked_ddl, does_nothing};
pub(crate) use dialect::{Rewrite, parameter_number, plain};
pub(crate) use infer::Typer;
pub(crate) use lexer::{starts_operand, tokenize};
pub(crate) use locking::{check_waiting, locking_clauses, spell_for_parser};
pub(crate) use search_path::{check_qualified, has_public, not_on_path};
pub(crate) use syntax::{check_ahead, check_size};
pub(crate) use words::{check_verb, check_words};
