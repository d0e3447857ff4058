//! What this process has proved of the chain: its epochs, recent headers, and how high it reaches.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use switchyard_api::HandoffsRequest;
use switchyard_types::*;

use crate::Network;
use crate::channel::Api;
use crate::setback::{Setback, decode};

/// Enough for the slowest validator's answers to find a header that the fastest has proved.
const HEADERS_KEPT: usize = 4096;
const CHECKING_LOCKS: usize = 31;

/// A header that is final, and the proof of it.
#[derive(Debug)]
pub(crate) struct Sealed {
    pub hash: Digest,
    pub finality: Arc<Verified<Finality>>,
    place: usize,
    /// Its certificate is by keys that the checkpoint has retired, so it counts only on the validators' word.
    pub is_before_checkpoint: bool,
}

impl Sealed {
    pub fn header(&self) -> &Header {
        &self.finality.headers[self.place]
    }
}

#[derive(Default)]
struct Recent {
    by_height: HashMap<Height, Arc<Sealed>>,
    oldest_first: VecDeque<Height>,
}

pub(crate) struct Chain {
    epochs: RwLock<EpochChain>,
    /// The epochs up to the checkpoint, as one who had no checkpoint would believe them.
    retired: EpochChain,
    recent: RwLock<Recent>,
    /// Held while a certificate is checked. Every stream brings one for the same block at about the same
    /// time, and all but the first then find the header proved. It blocks for that fraction of a millisecond:
    /// an async lock would pass from stream to stream through the runtime's queue, behind every waiting request.
    /// The height picks the lock, so that different blocks are checked side by side.
    checking: [Mutex<()>; CHECKING_LOCKS],
    highest: AtomicU64,
}

impl Chain {
    pub fn new(network: &Network) -> Self {
        let mut retired = EpochChain::new(&network.genesis);
        for handoff in network.checkpoint.iter().flat_map(|checkpoint| checkpoint.handoffs().iter()) {
            retired.extend(handoff).expect("the checkpoint was proved in this way");
        }
        Self {
            retired,
            epochs: RwLock::new(
                network.checkpoint.clone().unwrap_or_else(|| EpochChain::new(&network.genesis)),
            ),
            recent: RwLock::default(),
            checking: Default::default(),
            highest: AtomicU64::new(0),
        }
    }

    pub fn highest(&self) -> Height {
        Height(self.highest.load(Ordering::Acquire))
    }

    pub fn epochs(&self) -> EpochChain {
        self.epochs.read().clone()
    }

    /// The network's id, and the validator's key in the newest epoch that is proved.
    pub fn key_of(&self, validator: ValidatorId) -> (NetworkId, PublicKey) {
        let epochs = self.epochs.read();
        (*epochs.network(), epochs.current().config.validators[validator.index()])
    }

    /// If it was proved lately.
    pub fn header(&self, height: Height) -> Option<Header> {
        self.recent.read().by_height.get(&height).map(|sealed| sealed.header().clone())
    }

    /// Proves the headers of an encoded [`Finality`], with handoffs from `source` if they are needed.
    pub async fn prove(&self, finality: &[u8], source: &Api) -> Result<Vec<Arc<Sealed>>, Setback> {
        self.prove_decoded(decode(finality)?, source).await
    }

    pub async fn prove_decoded(&self, finality: Finality, source: &Api) -> Result<Vec<Arc<Sealed>>, Setback> {
        let &Header { epoch, height, .. } = finality.headers.last().ok_or(ProofError::BrokenChain)?;
        if let Some(known) = self.known(&finality.headers) {
            return Ok(known);
        }
        self.learn_epoch(epoch, source).await?;
        let _turn = self.checking[height.0 as usize % CHECKING_LOCKS].lock();
        if let Some(known) = self.known(&finality.headers) {
            return Ok(known);
        }
        let checked = finality.check(&self.epochs.read())?;
        self.remember(checked)
    }

    /// As `prove_decoded`, but also takes headers from before the checkpoint, and marks them.
    pub async fn prove_for_receipts(
        &self,
        finality: Finality,
        source: &Api,
    ) -> Result<Vec<Arc<Sealed>>, Setback> {
        if finality.headers.last().is_none_or(|last| last.epoch >= self.retired.current().config.number) {
            return self.prove_decoded(finality, source).await;
        }
        let finality = Arc::new(finality.check(&self.retired)?);
        let seal = |(place, header): (usize, &Header)| {
            Arc::new(Sealed {
                hash: header.hash(),
                finality: finality.clone(),
                place,
                is_before_checkpoint: true,
            })
        };
        Ok(finality.headers.iter().enumerate().map(seal).collect())
    }

    /// Proves the header at `height` by an encoded [`Finality`].
    pub async fn prove_at(
        &self,
        height: Height,
        finality: &[u8],
        source: &Api,
    ) -> Result<Arc<Sealed>, Setback> {
        let proved = self.prove(finality, source).await?;
        let sealed = proved.into_iter().find(|sealed| sealed.header().height == height);
        Ok(sealed.ok_or(ProofError::WrongBlock { height })?)
    }

    pub async fn learn_epoch(&self, wanted: EpochNumber, source: &Api) -> Result<(), Setback> {
        loop {
            let known = self.epochs.read().current().config.number;
            if known >= wanted {
                return Ok(());
            }
            let reply = source.clone().get_handoffs(HandoffsRequest { known_epoch: known.0 }).await?;
            for handoff in &reply.get_ref().handoffs {
                self.extend(&decode(handoff)?)?;
            }
            if self.epochs.read().current().config.number == known {
                return Err(ProofError::UnknownEpoch { epoch: wanted }.into());
            }
        }
    }

    fn extend(&self, handoff: &Handoff) -> Result<(), ProofError> {
        let mut epochs = self.epochs.write();
        if handoff.header.epoch < epochs.current().config.number {
            return Ok(());
        }
        epochs.extend(handoff)
    }

    fn known(&self, headers: &[Header]) -> Option<Vec<Arc<Sealed>>> {
        let recent = self.recent.read();
        let find = |header: &Header| {
            recent.by_height.get(&header.height).filter(|known| known.header() == header).cloned()
        };
        headers.iter().map(find).collect()
    }

    fn remember(&self, finality: Verified<Finality>) -> Result<Vec<Arc<Sealed>>, Setback> {
        let finality = Arc::new(finality);
        let mut recent = self.recent.write();
        let mut proved = Vec::new();
        for (place, header) in finality.headers.iter().enumerate() {
            let sealed = Arc::new(Sealed {
                hash: header.hash(),
                finality: finality.clone(),
                place,
                is_before_checkpoint: false,
            });
            match recent.by_height.get(&header.height) {
                Some(known) if known.hash == sealed.hash => {}
                Some(_) => return Err(Setback::lie(format!("another block {} is certified", header.height))),
                None => {
                    recent.by_height.insert(header.height, sealed.clone());
                    recent.oldest_first.push_back(header.height);
                }
            }
            self.highest.fetch_max(header.height.0, Ordering::AcqRel);
            proved.push(sealed);
        }
        let Recent { by_height, oldest_first } = &mut *recent;
        for height in oldest_first.drain(..oldest_first.len().saturating_sub(HEADERS_KEPT)) {
            by_height.remove(&height);
        }
        Ok(proved)
    }
}
