//! Finds the blocks on either side of a moment. The index says where to look first, and bisection does the rest.

use std::ops::RangeInclusive;

use switchyard_types::{Commit, Header, Height, Timestamp};

use crate::error::unless_flawed;
use crate::shelf::{Reach, Shelf};
use crate::{Archive, ArchiveError};

impl Archive {
    /// The last block before `time` among those of the archive, or 0. The blocks on either side prove it.
    pub fn height_before(&self, time: Timestamp) -> Result<Height, ArchiveError> {
        if self.tip().time < time {
            return self.require_trusted(self.tip()).map(|_| self.tip().height);
        }
        if time <= self.origin.time {
            return Ok(Height(0));
        }
        let (before, next) = self.sides_of(time)?;
        if next.parent != before.hash() {
            return Err(self.lack(before.height.next(), Some(next.height), None));
        }
        self.require_trusted(&next).map(|_| before.height)
    }

    /// Heights that cover all the archive's blocks of these `times`.
    pub fn heights_around(
        &self,
        times: RangeInclusive<Timestamp>,
    ) -> Result<RangeInclusive<Height>, ArchiveError> {
        let tip = self.tip();
        if tip.time < *times.start() {
            return Ok(tip.height.next()..=tip.height);
        }
        let (before, next) = self.sides_of(*times.start())?;
        let (mut first, end) = (before.height.next(), Timestamp(times.end().0.saturating_add(1)));
        // A damaged object is named, and a gap is passed over.
        if first < next.height && matches!(self.lack(first, None, None), ArchiveError::Gap { .. }) {
            first = next.height;
        }
        Ok(first..=if tip.time < end { tip.height } else { self.sides_of(end)?.1.height })
    }

    /// The last header before `time` and the first after it, among block 0, the tip and those that objects prove.
    fn sides_of(&self, time: Timestamp) -> Result<(Header, Header), ArchiveError> {
        let (mut before, mut next) = (self.origin.clone(), self.tip().clone());
        let listed = self
            .index()
            .and_then(|index| Ok(index.walk_from(Height(0), |entry| entry.end.header.time >= time)?.0));
        let hint = unless_flawed(listed)?.map(|start| start.header.height);
        let mut hints = hint.into_iter().flat_map(|height| [Height(height.0.saturating_add(1)), height]);
        // The archive has no block from this height up to the `next`.
        let mut top = next.height;
        while before.height.next() < top {
            let open = before.height.next()..top;
            let probed =
                hints.find(|hint| open.contains(hint)).unwrap_or(Height(before.height.0.midpoint(top.0)));
            for header in self.headers_from(probed, top)? {
                match header.time < time {
                    true if header.height > before.height => before = header,
                    false if header.height < next.height => next = header,
                    _ => {}
                }
            }
            top = if before.height < probed { probed } else { top }.min(next.height);
        }
        Ok((before, next))
    }

    /// Some proved headers, among which is the first that the archive has from `height` on, if that is below the `top`.
    fn headers_from(&self, mut height: Height, top: Height) -> Result<Vec<Header>, ArchiveError> {
        while height < top {
            match self.ranges(height..=height).collect::<Result<Vec<_>, _>>() {
                Ok(ranges) => {
                    return Ok(ranges
                        .iter()
                        .flat_map(|its| &its.commits)
                        .flat_map(Commit::headers)
                        .cloned()
                        .collect());
                }
                Err(error) if error.is_about_an_object() || matches!(error, ArchiveError::Gap { .. }) => {}
                Err(error) => return Err(error),
            }
            let mut shelf = Shelf::new(&self.store, height, Reach::Usual)?;
            while shelf.next_up_to(height)?.is_some() {}
            height = shelf.peek()?.map_or(top, |label| label.first);
        }
        Ok(Vec::new())
    }
}
