//! Finds the order that carried a motion, whichever member gave it and under whatever name.

use switchyard_client::{Client, Confirmation, Error};
use switchyard_types::{Action, Block, Entry, Height, Lookup, MemberOrder, Submission, encode};
use switchyard_user_io::Failure;

/// The number of the motion that `order` submits, and the motion without its approvals.
pub fn motion_of(order: &MemberOrder) -> Option<(u64, Vec<u8>)> {
    match order {
        MemberOrder::Switch(approved) => Some((approved.motion.number, encode(&approved.motion))),
        MemberOrder::ChangeOperator(approved) => Some((approved.motion.number, encode(&approved.motion))),
        MemberOrder::SetCurrency(approved) => Some((approved.motion.number, encode(&approved.motion))),
        MemberOrder::Activate(approved) => Some((approved.motion.number, encode(&approved.motion))),
        MemberOrder::ChangeMembers(approved) => Some((approved.motion.number, encode(&approved.motion))),
        MemberOrder::Registry(order) => order.motion().map(|motion| (motion.number, encode(motion))),
        _ => None,
    }
}

/// None if `order` submits no motion, or one that has not been carried.
pub async fn find(client: &Client, order: &MemberOrder) -> Result<Option<Confirmation>, Failure> {
    let Some(motion @ (number, _)) = &motion_of(order) else { return Ok(None) };
    let Some(block) = block_that_ended(client, *number).await? else { return Ok(None) };
    let carries = |entry: &&Entry| match &entry.submission.content.action {
        Action::Member { order, .. } => {
            entry.outcomes[0].is_success() && motion_of(order).as_ref() == Some(motion)
        }
        _ => false,
    };
    let Some(Entry { submission: Submission { content, .. }, .. }) = block.entries.iter().find(carries)
    else {
        return Ok(None);
    };
    Ok(Some(client.receipt(content.scope(), &Lookup::Id(content.id)).await?))
}

/// The first block after which no motion of this `number` can be carried. Headers count the motions so far.
async fn block_that_ended(client: &Client, number: u64) -> Result<Option<Block>, Failure> {
    let newest = client.latest_header().await?;
    if newest.motions <= number {
        return Ok(None);
    }
    let (mut before, mut after, mut unread) = (0, newest.height.0, None);
    while before + 1 < after {
        let middle = before.midpoint(after);
        match client.block(Height(middle)).await {
            Ok(found) if found.block.header.motions > number => after = middle,
            Ok(_) => (before, unread) = (middle, None),
            Err(error @ (Error::Pruned { .. } | Error::MaybePruned { .. })) => {
                (before, unread) = (middle, Some(error))
            }
            Err(error) => return Err(error.into()),
        }
    }
    match unread {
        // Blocks of versions 1 and 2 from before a checkpoint count as pruned too, and only the detail says so.
        Some(Error::Pruned { detail }) => {
            let message = format!(
                "it is too late for this motion, and the blocks that would show whether it was carried cannot be \
                 read ({detail}): `switchyard status` shows what is in force"
            );
            Err(Failure::refused("pruned", message))
        }
        Some(doubt) => Err(doubt.into()),
        None => Ok(Some(client.block(Height(after)).await?.block)),
    }
}
