//! The store through its public interface.

mod ahead;
mod capture;
mod changes;
mod cold;
mod columns;
mod damage;
mod direct;
mod evaluated;
mod faults;
mod imprint;
mod keyed;
mod many_tables;
mod memos;
mod merge;
mod misfits;
mod node;
mod old_answers;
mod overlap;
mod pages;
mod parking;
mod passing;
mod pitfalls;
mod poison;
mod power;
#[cfg(target_os = "linux")]
mod power_install;
mod prepare;
mod property;
mod queried;
mod queues;
mod quick_start;
mod readers;
#[cfg(target_os = "linux")]
mod room;
mod sandbox;
mod seals;
mod second_names;
mod shrinking;
mod uncomputable;
mod workspace;
mod zeros;
