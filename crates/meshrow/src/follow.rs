//! `meshrow follow`

use crate::target::Target;
use crate::terminal::say;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Show no further change, and drop those that are delayed. It lasts through restarts
    Pause(Target),
    /// Go straight to the upstream's present rows, and on from there
    Resume(Target),
    /// Take an upstream's rows once, even if they lack writes that this follower has shown
    Rewind(Target),
}

pub fn run(Args { order }: Args) -> anyhow::Result<()> {
    let (Order::Pause(target) | Order::Resume(target) | Order::Rewind(target)) = &order;
    target.run(async |client| {
        let (status, outcome) = match order {
            Order::Pause(_) => (client.pause_following().await?, "is paused"),
            Order::Resume(_) => (client.resume_following().await?, "is following"),
            Order::Rewind(_) => {
                (client.rewind_following().await?, "will take the next upstream's rows")
            }
        };
        Ok(say(format!("{} {outcome}", status.name))?)
    })
}
