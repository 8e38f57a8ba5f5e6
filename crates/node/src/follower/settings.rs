//! The settings that make a node a follower.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use meshrow_client::Client;

use crate::Options;
use crate::text_file::read_text;

const MAX_DELAY: Duration = Duration::from_secs(7 * 24 * 3600);

/// Checked settings.
#[derive(Clone)]
pub struct Follow {
    /// In the order in which they are tried.
    pub upstreams: Vec<String>,
    pub(crate) access_token: Option<String>,
    pub delay: Duration,
}

impl Follow {
    /// `None` for a member. `given` wins over `file`.
    pub(crate) fn of(given: &Options, file: &Options) -> Result<Option<Self>> {
        let upstreams = if given.follow.is_empty() { &file.follow } else { &given.follow };
        let delay = given.delay.as_ref().or(file.delay.as_ref());
        if upstreams.is_empty() {
            // Not so an access token, since the commands for clients read the same variable.
            ensure!(delay.is_none(), "only a follower can have `delay`: give `follow` too");
            return Ok(None);
        }
        for options in [given, file] {
            let of_members = [
                ("seed", !options.seeds.is_empty()),
                ("secret", options.secret.is_some() || options.secret_file.is_some()),
                ("ticket", options.ticket.is_some() || options.ticket_file.is_some()),
            ];
            if let Some((name, _)) = of_members.iter().find(|it| it.1) {
                bail!("a follower is no member of the fleet, so it takes no `{name}`");
            }
        }
        // The log and status name each upstream.
        ensure!(
            !upstreams.iter().any(|url| url.contains('@')),
            "a URL in `follow` has a user or a password: give the token in `access-token-file`"
        );
        let access_token = match token(&given.access_token, &given.access_token_file)? {
            None => token(&file.access_token, &file.access_token_file)?,
            token => token,
        };
        let delay = delay.map_or(Ok(Duration::ZERO), |it| parse_delay(it))?;
        let follow = Self {
            upstreams: upstreams.iter().map(|it| it.trim().into()).collect(),
            access_token,
            delay,
        };
        follow.clients().map(|_| Some(follow))
    }

    /// One for each upstream.
    pub(crate) fn clients(&self) -> Result<Vec<Client>> {
        let client = |url: &String| match &self.access_token {
            Some(token) => Client::new(url)?.with_access_token(token),
            None => Client::new(url),
        };
        self.upstreams.iter().map(client).collect::<Result<_, _>>().context("cannot use `follow`")
    }
}

fn token(text: &Option<String>, file: &Option<PathBuf>) -> Result<Option<String>> {
    match (text, file) {
        (Some(_), Some(_)) => bail!(
            "give `access-token` or `access-token-file`, not both. MESHROW_ACCESS_TOKEN counts as the first"
        ),
        (None, Some(path)) => read_text(path).map(Some),
        (text, None) => Ok(text.clone()),
    }
}

fn parse_delay(text: &str) -> Result<Duration> {
    let delay = text.trim().parse::<jiff::SignedDuration>().ok().and_then(|it| it.try_into().ok());
    let delay = delay.or_else(|| (text == "0").then_some(Duration::ZERO));
    delay.filter(|it| *it <= MAX_DELAY).with_context(|| {
        format!(
            "`delay` is {text:?}: give a time of up to a week with its unit, such as 90s, 5m or 2h"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_needs_its_unit_and_a_follower_takes_no_secret() {
        assert_eq!(parse_delay("1h30m").unwrap(), Duration::from_secs(5400));
        for bad in ["300", "-5m", "soon", "200h"] {
            assert!(parse_delay(bad).unwrap_err().to_string().contains("such as 90s"), "{bad}");
        }
        let follower = Options { follow: vec!["a:7480".into()], ..Options::default() };
        let member = Options { secret: Some("s".into()), ..Options::default() };
        assert!(Follow::of(&follower, &member).err().unwrap().to_string().contains("`secret`"));
        assert!(Follow::of(&member, &member).unwrap().is_none());
    }

    #[test]
    fn a_url_with_a_password_is_refused_and_not_repeated() {
        let given =
            Options { follow: vec!["http://f:hunter2@a:7480".into()], ..Options::default() };
        let error = format!("{:#}", Follow::of(&given, &Options::default()).err().unwrap());
        assert!(error.contains("access-token-file") && !error.contains("hunter2"), "{error}");
    }
}
