//! The audit log: lines that say who changed the fleet, and who failed to authenticate.
//!
//! Text from outside goes in a string field, which the log escapes. It never goes in the message.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use meshrow_core::control::{Control, Decree};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::MemberId;
use meshrow_core::txn::Txn;
use meshrow_schema::lexer;
use meshrow_store::Caller;
use parking_lot::Mutex;

pub(crate) const TARGET: &str = "meshrow_record";

/// A flood of these must not push the other lines out of the log's queue.
const FAILED_LOGINS_PER_SECOND: u64 = 10;
const STATEMENT_WORDS: usize = 200;
const CHANGE_CHARACTERS: usize = 4096;
const BEFORE_EXPRESSIONS: &[&str] = &["DEFAULT", "CHECK", "AS", "WHERE", "USING"];
const BEFORE_NAMES: &str = "TABLE INDEX VIEW TRIGGER EXISTS COLUMN ADD ALTER DROP RENAME TO ON .";
const OTHER_KEYWORDS: &str = "IF NOT NULL UNIQUE PRIMARY KEY SET TYPE VIRTUAL TEMP TEMPORARY OR REPLACE \
    INT INTEGER BIGINT TEXT VARCHAR REAL NUMERIC BLOB BYTEA BOOLEAN JSON JSONB UUID TIMESTAMP )";

/// `name` is left out unless it is a token's, since people type passwords there.
pub fn failed_login(interface: &str, from: Option<SocketAddr>, name: Option<&str>) {
    static SECOND: Mutex<Option<(Instant, u64)>> = Mutex::new(None);
    let mut second = SECOND.lock();
    let past = second.take_if(|(began, _)| began.elapsed() >= Duration::from_secs(1));
    let left_out = past.map(|(_, count)| count.saturating_sub(FAILED_LOGINS_PER_SECOND));
    let (_, count) = second.get_or_insert_with(|| (Instant::now(), 0));
    *count += 1;
    if *count <= FAILED_LOGINS_PER_SECOND {
        let (from, left_out) = (from.map(|it| it.to_string()), left_out.filter(|it| *it > 0));
        tracing::warn!(target: TARGET, interface, from, name, left_out, "failed login");
    }
}

/// Call it before the work begins, since that may outlive its client.
pub(crate) fn asked(caller: &Caller, request: &str, subject: Option<&str>) {
    tracing::info!(target: TARGET, by = caller.name(), request, subject, "asked");
}

pub(crate) fn asked_for_schema_change(caller: &Caller, ddl: &[String]) {
    let texts = ddl.iter().map(|sql| without_constants(sql) + "; ");
    let text: String =
        texts.flat_map(|it| Vec::from_iter(it.chars())).take(CHANGE_CHARACTERS).collect();
    asked(caller, "schema change", Some(text.trim_end()));
}

/// A default, a check or a query may hold a secret, and SQLite takes even a bare word there for a
/// string. The statement may also be malformed, so that nobody can tell where a string ends. So this
/// keeps known keywords and the names that they introduce, and ends with `?` at anything else.
fn without_constants(sql: &str) -> String {
    let tokens = Vec::from_iter(lexer::tokens(sql).take(STATEMENT_WORDS));
    let Some(verb) = tokens.first().filter(|it| it.is_any(&["CREATE", "ALTER", "DROP"])) else {
        return "?".into();
    };
    let mut awaits_columns = lexer::starts_with(&tokens, &["CREATE", "TABLE"]);
    let (mut kept, mut awaits_name, mut renames) = (vec![verb.text], false, false);
    for token in &tokens[1..] {
        let is_among = |words: &str| words.split(' ').any(|word| token.is(word));
        let is_name = awaits_name && token.is_name();
        let opens_columns = token.is("(") && std::mem::take(&mut awaits_columns);
        awaits_name = opens_columns || token.is(",") || is_among(BEFORE_NAMES);
        let is_last = token.is_any(BEFORE_EXPRESSIONS) || token.is("TO") && !renames;
        renames = !token.is("SET") && (renames || token.is("RENAME") && !is_name);
        if is_last || !(is_name || awaits_name || is_among(OTHER_KEYWORDS)) {
            kept.extend(is_last.then_some(token.text).into_iter().chain(["?"]));
            break;
        }
        kept.push(token.text);
    }
    kept.join(" ")
}

/// Notes the decrees that these transactions bring to a node that held `before`.
pub(crate) fn decreed(before: &FleetState, txns: &[Txn]) {
    let mut latest = before.decree_number();
    for txn in txns {
        if let Some(Control::Decree { number, decree }) = txn.control()
            && *number > latest
        {
            latest = *number;
            note(before, latest, decree);
        }
    }
}

fn note(before: &FleetState, decree: u64, what: &Decree) {
    let admitted = |member, info: &meshrow_core::control::MemberInfo| {
        let (name, address) = (&info.name, info.address.to_string());
        tracing::info!(target: TARGET, decree, %member, name, address, "admitted a member");
    };
    let of_member = |member: &MemberId, message: &str| {
        let name = before.member(*member).map(|it| &it.member_info.name);
        tracing::info!(target: TARGET, decree, %member, name, "{message}");
    };
    match what {
        Decree::Admit(batch) => {
            batch.iter().for_each(|it| admitted(it.candidate.member, &it.candidate.member_info));
        }
        Decree::Move(batch) => batch.iter().for_each(|it| admitted(it.member, &it.member_info)),
        Decree::Retire { .. } | Decree::Lost { .. } => {
            what.retirees().iter().for_each(|it| of_member(it, "retired a member"));
        }
        Decree::Evict { member, .. } => of_member(member, "evicted a member"),
        Decree::Leave(batch) => batch.iter().for_each(|it| of_member(&it.member, "a member left")),
        Decree::Suspend(silent) => silent.iter().for_each(|it| of_member(it, "suspended a member")),
        Decree::Resume(back) => {
            back.iter().for_each(|it| of_member(it, "a suspended member is back"))
        }
        Decree::Ticket { revokes_others, .. } => {
            tracing::info!(target: TARGET, decree, revokes_others, "issued a ticket");
        }
        Decree::Term(handover) => {
            if handover.is_census {
                let (term, slot) = (handover.closes.to_string(), handover.end);
                let message = "linearizable writes after this slot may be lost";
                tracing::warn!(target: TARGET, decree, term, slot, "{message}");
            }
            if !handover.acceptors.is_empty() {
                of_member(&handover.leader.member, "a member leads the linearizable tables");
            }
        }
        _ if what.schema_change().is_some() => {
            tracing::info!(target: TARGET, decree, "changed the schema");
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_record_names_what_changes_and_keeps_no_expression() {
        for (sql, recorded) in [
            ("DROP TABLE IF EXISTS \"t\"", "DROP TABLE IF EXISTS \"t\""),
            ("ALTER TABLE t RENAME a TO b", "ALTER TABLE t RENAME a TO b"),
            ("ALTER TABLE t ADD c TEXT DEFAULT \"secret\"", "ALTER TABLE t ADD c TEXT DEFAULT ?"),
            ("ALTER TABLE t ALTER c SET DEFAULT se-cret", "ALTER TABLE t ALTER c SET DEFAULT ?"),
            (
                "CREATE TABLE t (a INT PRIMARY KEY, b DEFAULT [secret], c CHECK (c IN (se, cret)))",
                "CREATE TABLE t ( a INT PRIMARY KEY , b DEFAULT ?",
            ),
            ("CREATE TABLE t (a DEFAULT 'se, cret", "CREATE TABLE t ( a DEFAULT ?"),
            ("CREATE TABLE t AS SELECT f(\"se\", cret)", "CREATE TABLE t AS ?"),
            ("CREATE TABLE t (a) AS SELECT (se, cret)", "CREATE TABLE t ( a ) AS ?"),
            ("CREATE INDEX i ON t (a = \"secret\") WHERE b", "CREATE INDEX i ON t ?"),
            ("CREATE VIEW v AS SELECT \"secret\"", "CREATE VIEW v AS ?"),
            ("CREATE TABLE t (c CHECK (c IN (se, cret)))", "CREATE TABLE t ( c CHECK ?"),
            ("CREATE TABLE t (a TEXT COMMENT \"secret\")", "CREATE TABLE t ( a TEXT ?"),
            ("ALTER ROLE x SET password TO secret", "ALTER ?"),
            ("ALTER TABLE t ALTER c SET TO \"secret\"", "ALTER TABLE t ALTER c SET TO ?"),
            ("ALTER TABLE rename SET type TO secret", "ALTER TABLE rename SET type TO ?"),
            ("SELECT \"secret\"", "?"),
        ] {
            assert_eq!(without_constants(sql), recorded);
        }
    }
}
