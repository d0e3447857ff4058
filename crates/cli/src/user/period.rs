//! A period of the chain as a user names it, and one pass over its blocks.

use switchyard_client::{Client, Error, Movement, Period, now};
use switchyard_types::{Height, Timestamp};
use switchyard_user_io::{Failure, values};

#[derive(clap::Args)]
pub struct PeriodOptions {
    /// The first moment covered: 2027-01-31 (UTC), 2027-01-31T17:00:00+01:00, or now
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    pub since: Timestamp,
    /// The first moment not covered, which must have passed
    #[arg(long, value_name = "TIME", value_parser = until)]
    pub until: Until,
}

/// None stands for now.
#[derive(Clone, Copy)]
pub struct Until(pub Option<Timestamp>);

fn until(text: &str) -> Result<Until, String> {
    (text != "now").then(|| values::time(text)).transpose().map(Until)
}

pub fn empty_period() -> Failure {
    Failure::input("usage", "--until is the first moment not covered, so it must be after --since")
}

impl PeriodOptions {
    pub fn explain(&self, error: Error) -> Failure {
        match error {
            Error::Invalid(_) => empty_period(),
            Error::Behind { .. } if self.until.0 > Some(now()) => Failure::not_now(
                "behind",
                "--until is still to come: for a statement so far, give --until now",
            ),
            error => error.into(),
        }
    }

    pub async fn find(&self, client: &Client) -> Result<Period, Failure> {
        client.period(self.since, self.until.0).await.map_err(|error| self.explain(error))
    }
}

/// Shows `visit` every line of the period, in order. It fails if a recovery has come since the period was found.
pub async fn read_lines(
    client: &Client,
    period: &Period,
    mut visit: impl FnMut(Movement),
) -> Result<(), Failure> {
    let Period { before, last, generation, .. } = *period;
    let mut follower = match before {
        Height(0) => client.follow(Height(1)),
        _ => client.resume(before.next(), client.bookmark(before).await?),
    };
    while follower.next_height() <= last {
        for block in
            follower.next().await?.iter().map(|(its, _)| &its.block).filter(|its| its.header.height <= last)
        {
            block
                .entries
                .iter()
                .flat_map(|entry| Movement::all_in(entry, &block.header))
                .for_each(&mut visit);
        }
    }
    match client.generation() == generation {
        true => Ok(()),
        false => Err(Failure::not_now("unavailable", "a recovery has come in between, so run this again")),
    }
}
