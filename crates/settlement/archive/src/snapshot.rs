//! Writes a snapshot with the names that it rests on, and reads it back.

use switchyard_replica::{Export, NamePage, Offer, Reader, SnapshotPart, SnapshotSource};
use switchyard_store::StoreError;

use crate::format::{
    BLOCKS_PER_FOLDER, NAME_PAGES_PER_OBJECT, OBJECT_BYTES_AMPLE, Object, SNAPSHOTS, Snapshot, SnapshotRef,
};
use crate::{Archive, ArchiveError, Store};

/// Names that the `earlier` snapshot has brought are not written again, unless the archive has lost them.
pub(crate) fn write(
    store: &Store,
    reader: &Reader,
    mut export: Export,
    earlier: Option<&SnapshotRef>,
) -> Result<SnapshotRef, ArchiveError> {
    let height = export.offer.header.height;
    let folder = format!("{SNAPSHOTS}/{:06}/{:012}", height.0 / BLOCKS_PER_FOLDER, height.0);
    let (mut pieces, mut count) = (Vec::new(), 0);
    let name_pages = loop {
        if let Some(pages) = export.name_pages() {
            break pages;
        }
        let (mut part, mut bytes) = (Vec::new(), 0);
        while bytes < OBJECT_BYTES_AMPLE
            && let Some(piece) = export.next_piece()?
        {
            bytes += piece.len();
            part.push(piece);
        }
        let object = store.write(&format!("{folder}/pieces-{count:08}"), &part)?;
        count += part.len() as u32;
        pieces.push((count, object));
    };
    let earlier = earlier.and_then(|earlier| store.read::<Snapshot>(&earlier.object).ok());
    let full = |its: Snapshot| its.names.into_iter().take((its.name_pages / NAME_PAGES_PER_OBJECT) as usize);
    let shared = Vec::from_iter(earlier.into_iter().flat_map(full));
    let (lost, mut shared, mut names) = (store.lacking(shared.iter())?, shared.iter(), Vec::new());
    for first in (0..name_pages).step_by(NAME_PAGES_PER_OBJECT as usize) {
        if let Some(object) = shared.next().filter(|object| !lost.contains(object)) {
            names.push(object.clone());
            continue;
        }
        let numbers = first..name_pages.min(first + NAME_PAGES_PER_OBJECT);
        let pages: Option<Vec<_>> = numbers.map(|number| reader.name_page(number)).collect();
        let pages = pages.ok_or(StoreError::Damaged { file: "names".into(), offset: 0 })?;
        names.push(store.write(&format!("names/{first:010}"), &pages)?);
    }
    let snapshot = Snapshot { offer: export.offer, pieces, name_pages, names };
    Ok(SnapshotRef { height, object: store.write(&format!("{folder}/snapshot"), &snapshot)? })
}

/// It holds one object's pieces and one object's names at a time.
pub struct ArchivedSnapshot {
    store: Store,
    object: Object,
    pub(crate) snapshot: Snapshot,
    pieces: Held<Vec<u8>>,
    pages: Held<NamePage>,
}

impl Archive {
    pub fn snapshot(
        &self,
        SnapshotRef { height, object }: &SnapshotRef,
    ) -> Result<ArchivedSnapshot, ArchiveError> {
        let snapshot: Snapshot = self.store.read(object)?;
        if snapshot.offer.header.height != *height {
            return Err(ArchiveError::object(&object.name, "is not of the block that the index says"));
        }
        Ok(ArchivedSnapshot {
            store: self.store.clone(),
            object: object.clone(),
            snapshot,
            pieces: None,
            pages: None,
        })
    }
}

impl ArchivedSnapshot {
    pub fn piece_count(&self) -> u32 {
        self.snapshot.pieces.last().map_or(0, |(end, _)| *end)
    }

    /// Which of the objects holds `part`, and its place in that.
    fn place_of(&self, part: &SnapshotPart) -> Option<(usize, &Object, usize)> {
        let Snapshot { pieces, names, .. } = &self.snapshot;
        match *part {
            SnapshotPart::Offer(_) => None,
            SnapshotPart::Piece(number) => {
                let nth = pieces.iter().position(|(end, _)| number < *end)?;
                let first = pieces[..nth].last().map_or(0, |(end, _)| *end);
                Some((nth, &pieces[nth].1, (number - first) as usize))
            }
            SnapshotPart::NamePage(number) => {
                let nth = (number / NAME_PAGES_PER_OBJECT) as usize;
                Some((nth, names.get(nth)?, (number % NAME_PAGES_PER_OBJECT) as usize))
            }
        }
    }

    fn fetch<T: borsh::BorshDeserialize + Clone>(
        &mut self,
        part: SnapshotPart,
        held: fn(&mut Self) -> &mut Held<T>,
    ) -> Result<T, ArchiveError> {
        let Some((nth, object, place)) = self.place_of(&part) else { return Err(self.refusal(part)) };
        let object = object.clone();
        if held(self).as_ref().is_none_or(|(its, _)| *its != nth) {
            *held(self) = Some((nth, self.store.read(&object)?));
        }
        let found = held(self).as_ref().and_then(|(_, all)| all.get(place).cloned());
        found.ok_or_else(|| self.refusal(part))
    }
}

/// The contents of one object, with its place among those of its kind.
type Held<T> = Option<(usize, Vec<T>)>;

impl SnapshotSource for ArchivedSnapshot {
    type Error = ArchiveError;

    fn offer(&self) -> Offer {
        self.snapshot.offer.clone()
    }

    fn piece(&mut self, number: u32) -> Result<Vec<u8>, ArchiveError> {
        self.fetch(SnapshotPart::Piece(number), |this| &mut this.pieces)
    }

    fn name_page(&mut self, number: u64) -> Result<NamePage, ArchiveError> {
        self.fetch(SnapshotPart::NamePage(number), |this| &mut this.pages)
    }

    fn refusal(&self, part: SnapshotPart) -> ArchiveError {
        let Object { name, .. } = self.place_of(&part).map_or(&self.object, |(_, object, _)| object);
        match part {
            SnapshotPart::Offer(error) => ArchiveError::unproved(name, error),
            _ => ArchiveError::object(name, "is not part of the certified state"),
        }
    }
}
