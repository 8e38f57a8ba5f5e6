//! 9. One schema: schemas never diverge, and a change is refused where no majority can be reached.
//!
//! Every change adds a column to one table, so a read shows the node's whole order of changes. All orders
//! must be prefixes of one, and nodes that have applied equally many must show the same definitions. An
//! acknowledged change must be in the final schema, after every change acknowledged before it was sent, and a
//! refused one nowhere. A node shut in alone has no majority, so it must not acknowledge a change.
//!
//! That goes for a change that does nothing too, and after acknowledging one a node must show every change
//! that was acknowledged before. A repeat under the same key, on any node, must get the first reply's token.

use std::collections::HashMap;

use super::Finding;
use crate::{
    history::{Echo, Migration},
    model::{Holder, Model, seconds},
};

pub fn check(model: &Model, finding: &mut Finding) {
    let Some(longest) = model.holders().max_by_key(|holder| holder.schema().changes.len()) else {
        return finding.needs(0, "answers");
    };
    let order = &longest.schema().changes;
    let mut first_of_length: HashMap<usize, &dyn Holder> = HashMap::new();
    for holder in model.holders() {
        let schema = holder.schema();
        let peer = *first_of_length.entry(schema.changes.len()).or_insert(holder);
        let rival = if order.starts_with(&schema.changes) { peer } else { longest };
        if rival.schema() != schema {
            let place = schema
                .changes
                .iter()
                .zip(&rival.schema().changes)
                .take_while(|(a, b)| a == b)
                .count();
            let (holder, rival) = (holder.describe(model), rival.describe(model));
            finding.violation(format_args!(
                "{holder} and {rival} differ after {place} common changes"
            ));
        }
    }

    let place = |id| order.iter().position(|&change| change == id);
    let acknowledged: Vec<_> =
        model.migrations.iter().filter(|change| change.reply.is_ok()).collect();
    for change in &acknowledged {
        let (id, node) = (change.id, &model.names[change.node]);
        if let Some(ending) =
            model.endings.iter().find(|ending| !ending.schema().changes.contains(&id))
        {
            finding.violation(format_args!(
                "{} lacks change {id}, which {node} acknowledged",
                ending.describe(model)
            ));
        } else if let Some(earlier) = acknowledged
            .iter()
            .find(|other| other.done < change.sent && place(other.id) > place(id))
        {
            finding.violation(format_args!(
                "change {id} applied before the earlier change {}",
                earlier.id
            ));
        }
        if model.timeline.confined(change.node, change.sent, change.done) == Some(1)
            && model.names.len() >= 3
        {
            finding.violation(format_args!(
                "{node} acknowledged change {id} while it was cut off alone"
            ));
        }
    }
    for change in &model.migrations {
        if let Err(failure) = &change.reply
            && !failure.may_have_committed()
            && place(change.id).is_some()
        {
            finding.violation(format_args!(
                "change {} applied, though it was refused with {failure:?}",
                change.id
            ));
        }
    }
    model.echoes.iter().for_each(|echo| check_echo(model, echo, &acknowledged, finding));
    finding.needs(acknowledged.len(), "changes acknowledged");
    finding.note(first_of_length.len(), "schemas seen");
    let answered = model.echoes.iter().filter(|echo| echo.reply.is_ok());
    finding.note(answered.count(), "repeats and changes that did nothing");
}

fn check_echo(model: &Model, echo: &Echo, acknowledged: &[&Migration], finding: &mut Finding) {
    let (node, at) = (&model.names[echo.node], seconds(echo.sent));
    match (&echo.reply, &echo.repeats) {
        (Err(failure), _) if matches!(failure.code(), "bad_sql" | "conflict" | "malformed") => {
            finding.violation(format_args!(
                "{node} gave {failure:?} at {at} for a change already made"
            ));
        }
        (Ok(token), Some((id, first))) if token != first => {
            finding
                .violation(format_args!("{node} gave {token} for change {id}, which had {first}"));
        }
        (Ok(_), None) => {
            if model.timeline.confined(echo.node, echo.sent, echo.done) == Some(1)
                && model.names.len() >= 3
            {
                finding
                    .violation(format_args!("{node} spoke for the schema at {at}, cut off alone"));
            }
            let next = model.view_after(echo.node, echo.sent, echo.done);
            let mut earlier = acknowledged.iter().filter(|change| change.done < echo.sent);
            if let Some(view) = next
                && let Some(change) = earlier.find(|it| !view.schema().changes.contains(&it.id))
            {
                let (view, id) = (view.describe(model), change.id);
                finding.violation(format_args!(
                    "{view} lacks change {id}, after a reply about the schema"
                ));
            }
        }
        _ => {}
    }
}
