//! The routes of history, undo and the change feed.

use axum::Extension;
use axum::extract::{Path, Request, State};
use axum::http::{Method, Uri};
use meshrow_api::{ActivityKind, ApiError, Code};
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_history::{Ages, Filter};

use super::activity::listed_body;
use super::body;
use super::params::{Params, parse_token};
use super::queues::address_of;
use super::reply::{self, Reply, json};
use super::routes::{App, Who};
use crate::{UndoOptions, Visitor, record};

const DEFAULT_LIMIT: usize = 50;

pub(super) async fn list(State(app): State<App>, Extension(caller): Who, uri: Uri) -> Reply {
    let known = ["table", "key", "client", "node", "since", "until", "min_rows", "limit"];
    let params = Params::of(&uri, &known)?;
    let (stamp_time, now) = (app.node.now(), app.node.time_of_day());
    let time = |name| {
        let expected =
            "a time such as 2027-01-05T09:00:00Z, an age such as 10m, or microseconds since 1970";
        params.get(name, expected, |text| parse_time(text, now))
    };
    let text = |name| params.get(name, "", |text| Some(text.to_owned()));
    let limit = |text: &str| text.parse().ok().filter(|it| (1..=Filter::MAX_LIMIT).contains(it));
    let (since, until) = (time("since")?, time("until")?);
    let of_age = |time: Option<Time>| time.filter(|it| it.is_age).map(|it| it.micros);
    // Stamps that are ahead have run at half speed, since a leap that only each holder can date.
    let latest_stamp = |time: Time| match time.is_age && stamp_time > now {
        true => stamp_time - (now - time.micros) / 2,
        false => time.micros,
    };
    let filter = Filter {
        table: text("table")?,
        key: params.all("key").map(str::to_owned).collect(),
        client: text("client")?,
        after: since.map_or(app.node.history_begins(), |it| it.micros.saturating_sub(1)),
        until: until.map_or(Micros::MAX, latest_stamp),
        ages: Ages { since: of_age(since), until: of_age(until) },
        min_rows: params.number("min_rows")?.unwrap_or(0),
        only_undos: false,
        limit: params.get("limit", "from 1 to 10000", limit)?.unwrap_or(DEFAULT_LIMIT),
    };
    Ok(json(&app.node.history(filter, text("node")?.as_deref(), &caller).await?))
}

/// An age is counted back from the time of day. Any other time is compared with the listed ones.
#[derive(Clone, Copy)]
struct Time {
    micros: Micros,
    is_age: bool,
}

/// A time without an offset is in UTC.
fn parse_time(text: &str, now: Micros) -> Option<Time> {
    /// A smaller number was surely meant in another unit.
    const YEAR_2001: Micros = 1_000_000_000_000_000;
    if let Ok(micros) = text.parse() {
        return (micros == 0 || micros >= YEAR_2001).then_some(Time { micros, is_age: false });
    }
    if let Ok(age) = text.parse::<jiff::Span>() {
        let age = age.to_duration(jiff::SpanRelativeTo::days_are_24_hours()).ok()?;
        let micros = now.saturating_sub(age.unsigned_abs().as_micros().try_into().ok()?);
        return Some(Time { micros, is_age: true });
    }
    let in_utc = || jiff::tz::Offset::UTC.to_timestamp(text.parse().ok()?).ok();
    let time = text.parse::<jiff::Timestamp>().ok().or_else(in_utc)?;
    Some(Time { micros: time.as_microsecond().max(0).cast_unsigned(), is_age: false })
}

pub(super) async fn purge(State(app): State<App>, Extension(caller): Who) -> Reply {
    caller.check_reads_all("a purge")?;
    record::asked(&caller, "purge of history", None);
    Ok(json(&app.node.purge_history().await?))
}

/// `GET` only says what `POST` would do.
pub(super) async fn undo(
    State(app): State<App>,
    Extension(caller): Who,
    Path(token): Path<String>,
    method: Method,
    uri: Uri,
) -> Reply {
    let params = Params::of(&uri, &["force", "skip"])?;
    let options = UndoOptions {
        apply: method == Method::POST,
        force: params.flag("force")?.unwrap_or(false),
        skip: params.number("skip")?.unwrap_or(0),
    };
    let stamp = parse_stamp(&token)?;
    if options.apply {
        record::asked(
            &caller,
            if options.force { "undo by force" } else { "undo" },
            Some(&stamp.to_string()),
        );
    }
    Ok(json(&app.node.undo(stamp, options, &caller).await?))
}

fn parse_stamp(token: &str) -> Result<HlcTimestamp, ApiError> {
    let error =
        "this token names no transaction that changed rows: find one with `meshrow history`";
    parse_token(token.trim())?.write.ok_or_else(|| ApiError::new(Code::BadRequest, error))
}

/// A cursor that is too long for a URL comes as the body.
pub(super) async fn changes(
    State(app): State<App>,
    Extension(caller): Who,
    request: Request,
) -> Reply {
    let (head, body) = request.into_parts();
    let params = Params::of(&head.uri, &["from", "table"])?;
    let posted = Some(body::text(body).await?).filter(|_| head.method == Method::POST);
    caller.check_current()?;
    let from = match (params.get("from", "", |text| Some(text.to_owned()))?, posted) {
        (Some(_), Some(_)) => {
            return Err(ApiError::new(
                Code::BadRequest,
                "POST takes the cursor as its body, and no `from`",
            )
            .into());
        }
        (given, posted) => given.or(posted).map(|text| text.parse()).transpose()?,
    };
    let tables = Vec::from_iter(params.all("table"));
    let mut chunks = app.node.changes(from, &tables, caller.clone()).await?;
    let lines = futures_util::stream::poll_fn(move |cx| chunks.poll_recv(cx));
    let note = if tables.is_empty() { "all tables".into() } else { tables.join(", ") };
    let visitor = Visitor { caller: &caller, address: address_of(&head.extensions) };
    let note = format!("-- changes to {note}");
    let body = listed_body((&app.node, visitor), (ActivityKind::Feed, &note), lines);
    Ok(reply::with_type(reply::NDJSON, body))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_a_date_an_age_or_microseconds() {
        let nine = 1_799_139_600_000_000;
        let now = nine + 26 * 3_600_000_000;
        let texts = [
            "2027-01-05T09:00:00Z",
            "2027-01-05 10:00+01",
            "2027-01-05 09:00:00.000",
            "26h",
            "1d 2h ago",
        ];
        for text in texts.into_iter().chain([&*nine.to_string()]) {
            assert_eq!(parse_time(text, now).map(|it| it.micros), Some(nine), "{text}");
        }
        for text in ["", "10", "1799139600", "1 month", "09:00", "soon"] {
            assert_eq!(parse_time(text, now).map(|it| it.micros), None, "{text}");
        }
    }
}
