//! Asks the observers and the archives, which may hold blocks that every validator has lost.

use switchyard_archive::{Archive, Store};
use switchyard_types::{Decision, EpochChain, Frontier, Genesis, Header, ValidatorId};
use switchyard_user_io::{Failure, note};
use tokio::task::spawn_blocking;

use super::chains;
use super::chains::Asker;

#[derive(Default)]
pub struct Outside {
    /// The URLs of archives. The client's observers are asked too.
    pub archive: Vec<String>,
    /// Go ahead although one of them does not answer, or has later blocks.
    pub despite_copies: bool,
}

/// A chain that has been checked from the genesis, and its newest block.
type Copy = (EpochChain, Header);

impl Outside {
    /// Refuses a `decision` on the chain with these `epochs`, if it may give up a block of which there is a copy.
    pub(crate) async fn require_kept(
        &self,
        asker: Asker<'_>,
        epochs: &EpochChain,
        decision: &Decision,
    ) -> Result<(), Failure> {
        let (base, mut later, mut silent) = (decision.base, Vec::new(), Vec::new());
        for (name, copy) in self.copies(asker, epochs).await? {
            match copy {
                Ok(copy) => later.extend(
                    is_lost(&copy, epochs, base).then(|| format!("{name} holds block {}", copy.1.height)),
                ),
                Err(reason) => silent.push(format!("{name} may hold later blocks: {reason}")),
            }
        }
        silent.retain(|_| decision.accepts_loss || decision.trusts_answers);
        if self.despite_copies && (decision.accepts_loss || later.is_empty()) {
            later.iter().chain(&silent).for_each(|finding| note!("warning: {finding}"));
            Ok(())
        } else if !later.is_empty() {
            let message = format!(
                "{}, and the decision ends with block {}. To keep those payments, give a validator that copy: see \"After a \
                 loss of validators' disks\" in docs/operations/archive.md. To give them up, accept the rollback with --despite-copies",
                later.join(", "),
                base.height
            );
            Err(Failure::refused("later_copy", message))
        } else if !silent.is_empty() {
            Err(Failure::not_now(
                "unavailable",
                format!("{}\nMend that, or go on with --despite-copies", silent.join("\n")),
            ))
        } else {
            Ok(())
        }
    }

    async fn copies(
        &self,
        asker @ (client, _): Asker<'_>,
        epochs: &EpochChain,
    ) -> Result<Vec<(String, Result<Copy, String>)>, Failure> {
        let mut copies = Vec::new();
        for (observer, address) in client.observers().zip(&client.network().observers) {
            let copy = of_observer(asker, observer).await.ok_or("it proves none".into());
            copies.push((format!("the observer at {address}"), copy));
        }
        for url in &self.archive {
            let (store, genesis) = (Store::at(url)?, client.network().genesis.clone());
            let (name, epochs) = (format!("the archive {url}"), epochs.clone());
            copies.extend(
                spawn_blocking(move || of_archive(name, &store, &genesis, &epochs))
                    .await
                    .expect("it does not panic"),
            );
        }
        Ok(copies)
    }
}

/// Its end, and each recovery that it has only noted. If it holds unrelated recoveries, it seems to end before them. So its end on
/// the chain with the decision's `epochs` counts too.
fn of_archive(
    name: String,
    store: &Store,
    genesis: &Genesis,
    epochs: &EpochChain,
) -> Vec<(String, Result<Copy, String>)> {
    let archive = match Archive::open_thoroughly(store, genesis, &EpochChain::new(genesis)) {
        Ok(Some(archive)) => archive,
        Ok(None) => return vec![(name, Err("it seems to hold no canonical block".into()))],
        Err(error) => return vec![(name, Err(error.to_string()))],
    };
    let noted = [archive.epochs()].into_iter().chain(archive.rivals()).filter_map(|chain| {
        chain.handoffs().recoveries().next_back().filter(|its| its.header.height > archive.tip().height)?;
        Some((
            format!("a recovery noted in {name}"),
            Ok((chain.clone(), chain.handoffs().last()?.header.clone())),
        ))
    });
    let end = |archive: &Archive| (name.clone(), Ok((archive.epochs().clone(), archive.tip().clone())));
    let on_own_chain = Archive::open_thoroughly(store, genesis, epochs).ok().flatten();
    let further = on_own_chain.iter().filter(|its| its.tip().height > archive.tip().height);
    further.chain([&archive]).map(end).chain(noted).collect()
}

async fn of_observer(asker @ (client, _): Asker<'_>, observer: ValidatorId) -> Option<Copy> {
    let height = chains::height(asker, observer).await?;
    let handoffs = chains::pages(asker, observer, Default::default()).await?.handoffs;
    let chain = EpochChain::new(&client.network().genesis).branch(&handoffs).ok()?;
    let (newest, _) = chains::header(asker, (observer, &chain), height).await?;
    Some((chain, newest))
}

/// Whether a decision on `base`, of the chain with these `epochs`, gives up blocks of that copy. What an earlier recovery has
/// given up is no further loss.
fn is_lost((chain, newest): &Copy, epochs: &EpochChain, base: Frontier) -> bool {
    let has_parted = chain.last_kept_by(epochs, newest.height, Some(newest.hash())).is_some()
        || epochs.last_kept_by(chain, base.height, Some(base.block)).is_some();
    newest.hash() != base.block
        && (!chain.has_missed_a_recovery_of(epochs) || chain.is_unrelated_to(epochs))
        && (newest.height >= base.height || has_parted)
}

#[cfg(test)]
mod tests {
    use switchyard_types::Height;

    use super::*;

    #[test]
    fn a_shorter_copy_is_lost_if_it_has_a_recovery_that_the_decision_lacks() {
        let answer = chains::tests::answer(1, 1 << 63, 0);
        let (recovered, base) =
            (answer.chain, Frontier { height: Height(20), ..answer.view.engine.frontier });
        let copy = (recovered.clone(), recovered.handoffs()[0].header.clone());
        assert_eq!([&answer.remembered, &recovered].map(|kept| is_lost(&copy, kept, base)), [true, false]);
    }
}
