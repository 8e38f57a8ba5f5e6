//! `meshrow compact`

use meshrow_client::api::words::size;

use crate::target::Target;
use crate::terminal::say;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.target.run(async |client| {
        let sizes = client.compact().await?;
        say(format!(
            "data.db went from {} to {}",
            size(sizes.before_bytes),
            size(sizes.after_bytes)
        ))?;
        Ok(())
    })
}
