//! Which deltas a start uses.

use switchyard_ledger::{Delta, DeltaBase, Ledger};
use switchyard_store::{Point, StoreError};
use switchyard_types::{Genesis, Height};

use super::Span;
use crate::AnyLedger;
use crate::archive::Archive;
use crate::origin::{Origins, Stop};
use crate::snapshot::{Manifest, SnapshotFile};

/// Deltas that lead on from one height without a break.
pub(crate) struct Deltas {
    deltas: Vec<Delta>,
    end: Stop,
}

impl Deltas {
    /// The longest such run from `height` that is sound, ends within the log, and has its names in the `archive`.
    pub fn after(
        mut height: Height,
        log_end: Point,
        origins: &Origins,
        archive: &Archive,
    ) -> Result<Option<Self>, StoreError> {
        let mut spans = Span::list(&*origins.disks.data)?;
        spans.retain(|span| {
            let follows = (span.after..span.last).contains(&height);
            height = if follows { span.last } else { height };
            follows
        });
        let mut sound = Vec::new();
        for (span, read) in spans.iter().zip(switchyard_parallel::map(&spans, |span| read(*span, origins))) {
            match read {
                Ok(read) => sound.push(read),
                Err(error) if !error.is_damage() => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, after = %span.after, "passing over a delta, and all that follow it");
                    break;
                }
            }
        }
        while let Some((delta, manifest)) = sound.pop() {
            if manifest.proof.point() <= log_end
                && let Some((pages, digest)) = delta.closed_pages()
                && archive.holds(pages, digest)?
                && let Ok(end) = Stop::of(manifest, origins.genesis)
            {
                let deltas = sound.into_iter().map(|(earlier, _)| earlier).chain([delta]).collect();
                return Ok(Some(Self { deltas, end }));
            }
        }
        Ok(None)
    }

    /// None unless that gives the state that the last delta's block has certified.
    pub fn apply(self, genesis: &Genesis, earlier: DeltaBase) -> Option<(Stop, AnyLedger)> {
        let Self { deltas, end } = self;
        let ledger = Ledger::from_deltas(genesis, &end.base.tip, earlier, &deltas);
        switchyard_parallel::discard(true, deltas);
        if ledger.is_none() {
            tracing::warn!(height = %end.listed.height, "passing over deltas that do not give the certified state");
        }
        Some((end, ledger?.into()))
    }
}

fn read(span: Span, Origins { disks, network, .. }: &Origins) -> Result<(Delta, Manifest), StoreError> {
    let damaged = || StoreError::Damaged { file: span.file_name(), offset: 0 };
    let file = SnapshotFile::open_named(&*disks.data, network, span.file_name())?.ok_or_else(damaged)?;
    let (mut delta, manifest) = (Delta::default(), file.manifest()?);
    for number in 0..file.piece_count() {
        delta.push(&file.packed_piece(number)?).ok_or_else(|| file.bad_piece(number))?;
    }
    (manifest.proof.header.height == span.last).then_some((delta, manifest)).ok_or_else(damaged)
}
