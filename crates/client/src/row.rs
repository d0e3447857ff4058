//! Lines in final blocks, and the rows that they make in a holder's statement or feed.

use switchyard_types::{
    AccountId, Digest, EffectKind, Entry, FormatVersion, Header, Height, InstitutionRow, Line, LineEffect,
    LineRef, Outcome, SubmissionId, Timestamp, is_claim,
};

/// One line in a final block. Not every line that succeeds is a payment, so take what it moved from [`Self::rows`].
#[derive(Clone, Copy, Debug)]
pub struct Movement<'a> {
    pub header: &'a Header,
    /// Its place in the block.
    pub index: u32,
    pub id: SubmissionId,
    pub line: LineRef<'a>,
    pub outcome: Outcome,
    /// The id of its hold or its deal, if it has one.
    pub hold: Option<Digest>,
}

/// One effect of a line on one of a holder's accounts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub height: Height,
    pub time: Timestamp,
    /// The line's place in its block. With the height, the kind of effect and the account, it identifies the row.
    pub index: u32,
    pub id: SubmissionId,
    pub line: Line,
    pub outcome: Outcome,
    /// The id of the line's hold or deal, if it has one.
    pub hold: Option<Digest>,
    pub effect: LineEffect,
    /// For the [notice of an order](OrderNotice), its kind. The `line` then only names the accounts, and nobody has signed it.
    pub order: Option<&'static str>,
}

impl Row {
    /// All that an entry makes for the accounts that are the holder's `own`.
    pub fn all_in<'a>(
        entry: &'a Entry,
        header: &'a Header,
        is_own: impl Fn(AccountId) -> bool + Copy,
    ) -> impl Iterator<Item = Self> {
        let of_order = entry.notice().and_then(|notice| {
            let (&Header { height, time, .. }, effect) = (header, notice.effect(is_own)?);
            let (index, id, outcome) = (entry.index, entry.submission.content.id, entry.outcomes[0]);
            let (line, order) = (notice.transfer.into(), Some(notice.operation));
            Some(Self { height, time, index, id, line, outcome, hold: None, effect, order })
        });
        // Whether a line names an account is far cheaper to tell than its effects.
        let naming = Movement::all_in(entry, header).filter(move |its| its.line.accounts().any(is_own));
        of_order.into_iter().chain(naming.flat_map(move |movement| movement.rows(is_own)))
    }

    /// Those that an institution's `row` in the block of `header` makes for its accounts that are `wanted`.
    pub(crate) fn of_institution(
        row: &InstitutionRow,
        header: &Header,
        wanted: impl Fn(AccountId) -> bool,
    ) -> Vec<Self> {
        let Some(notice) = row.notice() else {
            return Movement::of(row, header)
                .rows(|its| wanted(its) && row.accounts.contains(&its))
                .collect();
        };
        let (&Header { height, time, .. }, &InstitutionRow { index, id, outcome, .. }) = (header, row);
        let (line, order) = (row.line.clone(), Some(notice.operation));
        Vec::from_iter(notice.effect(wanted).map(|effect| Self {
            height,
            time,
            index,
            id,
            line,
            outcome,
            hold: None,
            effect,
            order,
        }))
    }

    /// Those that a statement shows for a block of this `version`. The statements of past periods must not change, so before
    /// version 4 a notice or a refusal is shown only as the sole row of its line.
    pub fn stated_in<'a>(
        entry: &'a Entry,
        header: &'a Header,
        version: FormatVersion,
        is_own: impl Fn(AccountId) -> bool + Copy,
    ) -> impl Iterator<Item = Self> {
        let mut last_index = None;
        // A line's postings come first.
        Self::all_in(entry, header, is_own).filter(move |row| {
            version >= FormatVersion::V4
                || last_index.replace(row.index) != Some(row.index)
                || !matches!(row.effect.kind, EffectKind::Notice | EffectKind::Refused)
        })
    }
}

impl<'a> Movement<'a> {
    /// `header` is that of the row's block.
    pub fn of(row: &'a InstitutionRow, header: &'a Header) -> Self {
        let &InstitutionRow { index, id, outcome, .. } = row;
        Self { header, index, id, line: row.line.as_ref(), outcome, hold: row.hold(header) }
    }

    pub fn all_in(entry: &'a Entry, header: &'a Header) -> impl Iterator<Item = Self> {
        let (content, id) = (&entry.submission.content, entry.submission.content.id);
        let places = content.lines().zip(&entry.outcomes).zip(entry.index..).zip(content.record_ids());
        places.map(move |(((line, &outcome), index), hold)| Self { header, index, id, line, outcome, hold })
    }

    /// Its [effects](LineRef::effects) on the accounts that are the holder's `own`. A list's claim of its name has none.
    pub fn rows(self, is_own: impl FnMut(AccountId) -> bool) -> impl Iterator<Item = Row> {
        let Self { header: &Header { height, time, .. }, index, id, line, outcome, hold } = self;
        let effects = match outcome == Outcome::ZeroAmount && is_claim(line.transfer) {
            true => Vec::new(),
            false => line.effects(outcome, is_own),
        };
        let row = move |effect| Row {
            height,
            time,
            index,
            id,
            line: line.to_line(),
            outcome,
            hold,
            effect,
            order: None,
        };
        effects.into_iter().map(row)
    }
}
