//! `meshrow wait`

use std::time::Duration;

use anyhow::bail;
use meshrow_client::WaitOptions;
use meshrow_client::api::words::{count, share};

use crate::except::Except;
use crate::output::print_json;
use crate::target::{Target, parse_seconds};
use crate::terminal::say;

#[derive(clap::Args)]
pub struct Args {
    /// The token of a write or of a query
    token: String,
    /// The part of the members that is enough, such as 99%
    #[arg(long, default_value = "100%", value_parser = parse_share)]
    share: f64,
    #[command(flatten)]
    except: Except,
    /// Give up after this long, and name the members that are missing [default: 30]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    share(text).ok_or("give a percentage such as 99%, or a fraction such as 0.99")
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let options = WaitOptions {
        share: Some(args.share),
        except: args.except.members,
        except_regions: args.except.regions,
        timeout: args.timeout,
    };
    args.target.run(async |client| {
        let waited = client.wait_with(&args.token, &options).await?;
        if args.json {
            print_json(&waited)?;
        } else if waited.error.is_none() {
            let (held, all) = (waited.members - waited.missing.len() as u64, waited.members);
            say(format!(
                "{held} of {} can read it, after {:.3} s",
                count(all, "member"),
                waited.time
            ))?;
        }
        match waited.error {
            Some(error) => bail!("{}", error.error),
            None => Ok(()),
        }
    })
}
