//! Goes round the validators for as long as any of them has more of the chain.

use std::collections::BTreeMap;

use switchyard_types::{Height, ValidatorId};

use super::auditor::Flaw;

/// Why a validator's turn has ended.
#[derive(Debug)]
pub enum Stop {
    /// The chain has been audited as far as it is known to reach, or as this release knows its rules.
    Done,
    Flaw(Height, Flaw),
    Pruned,
    Silent,
    Unserved(String),
}

pub struct Turn {
    pub has_gained: bool,
    pub stop: Stop,
}

#[derive(Default)]
pub struct Ends {
    /// One liar's shows nothing about the chain.
    pub flaws: Vec<String>,
    /// Whether a flaw is certified, or more validators have served one than can lie.
    pub is_flawed: bool,
    /// Why each of the others does not serve the next commit.
    pub stops: BTreeMap<ValidatorId, Stop>,
}

/// `turn` is told whether to be patient, which it is only once nobody has served the next commit promptly.
pub async fn go_round(
    mut sources: Vec<ValidatorId>,
    witnesses: usize,
    mut turn: impl AsyncFnMut(ValidatorId, bool) -> Turn,
) -> Ends {
    let (mut ends, mut is_patient) = (Ends::default(), false);
    loop {
        let Some(place) = sources.iter().position(|source| !ends.stops.contains_key(source)) else {
            if std::mem::replace(&mut is_patient, true) {
                return ends;
            }
            ends.stops.retain(|_, stop| matches!(stop, Stop::Pruned));
            continue;
        };
        let source = sources.remove(place);
        let Turn { has_gained, stop } = turn(source, is_patient).await;
        if has_gained {
            (ends.stops, is_patient) = Default::default();
        }
        match stop {
            Stop::Done => return ends,
            Stop::Flaw(height, flaw) => {
                ends.flaws.push(format!("in what validator {source} serves after block {height}, {flaw}"));
                ends.is_flawed = ends.flaws.len() >= witnesses || matches!(flaw, Flaw::Diverged { .. });
                if ends.is_flawed {
                    return ends;
                }
            }
            stop => {
                sources.push(source);
                ends.stops.extend((!has_gained).then_some((source, stop)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use switchyard_types::Committee;

    use super::*;

    /// Each validator has a letter for each block: it `h`olds it, has `p`runed it, is `s`low with it, or `l`ies.
    fn audit(validators: &[&str]) -> (usize, Ends) {
        let mut height = 0;
        let turn = async |source: ValidatorId, is_patient| {
            let (before, blocks) = (height, &validators[source.index()][height..]);
            height += blocks.chars().take_while(|its| *its == 'h' || *its == 's' && is_patient).count();
            let stop = match blocks.chars().nth(height - before) {
                None => Stop::Done,
                Some('p') => Stop::Pruned,
                Some('s') => Stop::Silent,
                Some(_) => Stop::Flaw(Height(height as u64), Flaw::Altered),
            };
            Turn { has_gained: height > before, stop }
        };
        let sources = Committee::new(validators.len()).validators().collect();
        let ends = go_round(sources, 2, turn).now_or_never().unwrap();
        (height, ends)
    }

    #[test]
    fn a_chain_is_audited_if_each_block_is_held_somewhere() {
        assert_eq!(audit(&["pphph", "phppp", "hpppp", "pppsp"]).0, 5);
        let (height, ends) = audit(&["pph", "hph", "pph", "hpp"]);
        assert_eq!((height, ends.stops.len()), (1, 4));
    }

    #[test]
    fn it_takes_more_flaws_than_can_be_lies_to_condemn_a_chain() {
        let (height, ends) = audit(&["hlh", "hhh", "hhh", "hhh"]);
        assert_eq!((height, ends.flaws.len(), ends.is_flawed), (3, 1, false));
        assert!(audit(&["hlh", "hlh", "hhh", "hhh"]).1.is_flawed);
    }
}
