//! Refuses a misspelt variable of the environment, which would leave its setting at the default.
//!
//! Scripts and Kubernetes give their own variables the same prefix, so only a near miss is refused.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use clap::{Arg, Command};

const PREFIX: &str = "MESHROW_";
/// No flag stands for it.
pub const LOG: &str = "MESHROW_LOG";
/// Words that one may add to a setting's name, leave out of it or swap, and mean the same.
const FILLERS: &str = "ADDR ADDRESS BYTES DATA ENABLE ENABLED FLEET GB LEVEL LISTEN MB MBIT MBPS MIB \
    MODE MS NODE SECONDS SECS WRITE WRITES";

/// Checks the environment against the variables that this subcommand of `program` reads.
pub fn refuse_misspelt(program: &Command, subcommand: &str) -> Result<()> {
    for name in std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        if let Some(real) = meant_by(&name, program, subcommand) {
            bail!("the variable {name} is no setting: write {real}, or unset it");
        }
    }
    Ok(())
}

fn meant_by<'c>(name: &str, program: &'c Command, subcommand: &str) -> Option<&'c str> {
    let upper = name.to_ascii_uppercase();
    let (start, rest) = upper.split_once(['_', '-', '.'])?;
    if strsim::osa_distance(start, "MESHROW") > 1 || variables(program).contains(name) {
        return None;
    }
    let is_near = |real: &&str| {
        let real = &real[PREFIX.len()..];
        is_slip(rest, real) || is_slip(&gist(rest), &gist(real))
    };
    let near = variables(program.find_subcommand(subcommand)?).into_iter().filter(is_near);
    near.min_by_key(|real| strsim::osa_distance(&upper, real))
}

fn is_slip(given: &str, real: &str) -> bool {
    let slips = match real.len() {
        ..3 => 0,
        3..8 => 1,
        8.. => 2,
    };
    strsim::osa_distance(given, real) <= slips
}

fn gist(name: &str) -> String {
    let words = name.split(|it: char| !it.is_alphanumeric());
    let gist: String = words.filter(|word| FILLERS.split(' ').all(|it| it != *word)).collect();
    // A script's `MESHROW_LOG_FILE` is not meant for `MESHROW_LOG`.
    let stem = gist.trim_end_matches("FILE").trim_end_matches("PATH");
    if stem.len() > 4 { stem.into() } else { gist }
}

fn variables(command: &Command) -> BTreeSet<&str> {
    let own = command.get_arguments().filter_map(Arg::get_env).filter_map(|it| it.to_str());
    let mut all: BTreeSet<_> = own.chain(command.get_subcommands().flat_map(variables)).collect();
    all.extend(all.contains("MESHROW_LOG_FORMAT").then_some(LOG));
    all
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn a_near_miss_names_its_setting() {
        let pairs = "MESHROW_STRCIT=STRICT MESHROW_STRICT_WRITES=STRICT meshrow_strict=STRICT \
            MESHORW_STRICT=STRICT MESHROW_SEED=SEEDS MESHROW_DATA_DIR=DIR MESHROW_MEMORY=MEMORY_MB \
            MESHROW_TOKEN_FILE=TOKENS_FILE MESHROW_SECRETFILE=SECRET_FILE MESHROW_LOG_LEVEL=LOG \
            MESHROW_TLS_CERT_FILE=TLS_CERT MESHROW-LEAVE-ON-STOP=LEAVE_ON_STOP";
        let program = crate::Cli::command();
        for (name, real) in pairs.split(' ').filter_map(|it| it.split_once('=')) {
            assert_eq!(meant_by(name, &program, "node"), Some(&*format!("{PREFIX}{real}")));
        }
    }

    #[test]
    fn the_variables_of_other_programs_and_commands_pass() {
        let others = "SRC UNIT RELEASED THIRD FOURTH BESIDE MUTANT STATEMENTS SIM_TRACE BIN VERSION \
            HOME USER IMAGE PID DATA NODE NODES PATH DB PKG PORT PORT_7480_TCP_ADDR SERVICE_HOST SERVICE_PORT \
            SERVICE_PORT_HTTP PG_PORT PEER_PORT SEEDS_PORT HTTP_SERVICE_HOST";
        let program = crate::Cli::command();
        let others = Vec::from_iter(others.split(' ').map(|it| format!("{PREFIX}{it}")));
        let all = others.iter().map(String::as_str).chain(variables(&program));
        for name in all.chain(["MESHROW", "STRICT"]) {
            for command in ["node", "query", "fleet"] {
                assert_eq!(meant_by(name, &program, command), None, "{name}");
            }
        }
    }
}
