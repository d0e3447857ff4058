//! The lines of one holder over a span of blocks.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{OptionFuture, try_join};
use parking_lot::Mutex;
use switchyard_api::question::Call;
use switchyard_api::{
    Movements, MovementsDigest, MovementsRequest, Span, checked_by_client, movements_request,
};
use switchyard_types::{Block, Height, ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep};
use tonic::Streaming;

use crate::canonical::Asking;
use crate::connection::TRICKLE_MAX;
use crate::link::Link;
use crate::race::{Kind, Plan};
use crate::setback::{Setback, decode};
use crate::turn::Turn;
use crate::witness::Words;
use crate::{Cause, Client, Confirmation, Error, Holder, Movement};

/// Validators mark their progress every second.
const SILENCE_MAX: Duration = Duration::from_secs(3);
const REOPEN_PAUSE: Duration = Duration::from_millis(100);
/// Movements are checked a page at a time. A page ends with this many transfers, or after this long, so that its
/// witnesses answer in time too.
const PAGE_TRANSFERS_MAX: usize = 20_000;
const PAGE_TIME_MAX: Duration = Duration::from_secs(1);
/// A page has at most twice the blocks of the last, or this many, so a liar cannot make its witnesses read all.
const PAGE_BLOCKS_MIN: u64 = 2_000;

/// Reads a holder's submissions a page at a time. Cancelling a call loses nothing.
pub(crate) struct Pages {
    client: Client,
    holder: Holder,
    start: Height,
    next: Height,
    last: Height,
    asking: Asking,
    /// The most that the next page may span.
    blocks: u64,
    unchecked: Option<Page>,
    failed: Mutex<ValidatorSet>,
}

impl Pages {
    pub fn new(client: &Client, holder: Holder, span: RangeInclusive<Height>) -> Self {
        let (start, last, asking) = ((*span.start()).max(Height(1)), *span.end(), client.asking());
        let (client, failed) = (client.clone(), Mutex::default());
        Self {
            client,
            holder,
            start,
            next: start,
            last,
            asking,
            blocks: PAGE_BLOCKS_MIN,
            unchecked: None,
            failed,
        }
    }

    /// The next block, in place of a page that too few sources hold. None once the span has ended.
    pub async fn next_whole(&mut self) -> Result<Option<Block>, Error> {
        if self.next > self.last {
            return Ok(None);
        }
        let block = self.client.block(self.next).await?.block;
        (self.next, self.unchecked) = (self.next.next(), None);
        Ok(Some(block))
    }

    /// The last block of the next page, and all the holder's submissions up to it. None once the span has ended.
    pub async fn next(&mut self) -> Result<Option<(Height, Vec<Confirmation>)>, Error> {
        let (client, holder, failed, mut progress_at) =
            (&self.client, self.holder, &self.failed, Instant::now());
        while self.next <= self.last {
            let failures = failed.lock().len();
            // The next page is fetched while the witnesses read this one.
            let first = self.unchecked.as_ref().map_or(self.next, |page| page.last.next());
            let until = self.last.min(Height(first.0.saturating_add(self.blocks - 1)));
            let rest = self.unchecked.as_mut().and_then(|page| page.rest.take());
            let fetched = OptionFuture::from(
                (first <= self.last).then(|| client.fetch_page(holder, first..=until, rest, failed)),
            );
            let checked = OptionFuture::from(
                self.unchecked.take().map(|page| client.check_page(holder, page, self.asking, failed)),
            );
            let (fetched, checked) = tokio::join!(fetched, checked);
            if client.has_news(self.asking) {
                if self.next > self.start {
                    return Err(recovered());
                }
                self.asking = client.asking();
                continue;
            }
            if let Some(Ok(Page { first, last, entries, .. })) = checked {
                self.blocks = PAGE_BLOCKS_MIN.max(2 * (last.0 + 1 - first.0));
                (self.next, self.unchecked) = (last.next(), fetched.and_then(Result::ok));
                return Ok(Some((last, entries)));
            }
            if failed.lock().len() > failures {
                // The witnesses answer, so the time that a source has wasted is no reason to give up.
                progress_at = Instant::now();
            }
            let failed_blocks = first.0 - self.next.0;
            let was_checking = checked.is_some();
            match checked.transpose().and(fetched.transpose()) {
                Ok(page) => self.unchecked = page,
                // A witness must hold a whole page, and each may lack another part of this one.
                Err(Error::Pruned { .. } | Error::MaybePruned { .. })
                    if was_checking && failed_blocks > 1 && progress_at.elapsed() <= client.timeout =>
                {
                    self.blocks = failed_blocks / 2;
                }
                Err(pruned @ Error::Pruned { .. }) => return Err(pruned),
                Err(pruned @ Error::MaybePruned { .. }) if !was_checking => return Err(pruned),
                Err(error) if progress_at.elapsed() >= client.timeout => return Err(error),
                Err(_) => sleep(REOPEN_PAUSE).await,
            }
        }
        Ok(None)
    }
}

pub(crate) fn recovered() -> Error {
    Error::Unavailable { detail: "there was a recovery while the movements were read: ask again".into() }
}

impl Client {
    /// Passes on, in order, the lines of every submission that concerns `holder`. Each is proved, and more
    /// validators than can lie have signed that none is left out. If it fails, what it has passed on may be of a chain
    /// that a recovery has given up meanwhile.
    pub async fn movements(
        &self,
        holder: Holder,
        span: RangeInclusive<Height>,
        mut each: impl FnMut(Movement),
    ) -> Result<(), Error> {
        if self.is_institution() {
            return Box::pin(self.own_movements(holder, span, each)).await;
        }
        let mut pages = Pages::new(self, holder, span);
        while let Some((_, entries)) = pages.next().await? {
            entries.iter().flat_map(|one| Movement::all_in(one.entry(), one.header())).for_each(&mut each);
        }
        Ok(())
    }

    /// From the `rest` of the last page's stream, or else from a validator picked at random. The page may end early.
    async fn fetch_page(
        &self,
        holder: Holder,
        heights: RangeInclusive<Height>,
        rest: Option<Source>,
        failed: &Mutex<ValidatorSet>,
    ) -> Result<Page, Error> {
        let (first, last) = heights.into_inner();
        let draw = || Some(self.draw_validator(&failed.lock()));
        let mut source = match rest {
            Some(rest) => rest,
            None => self.for_bulk().read(draw(), |link| open(link, holder, first, last)).await?,
        };
        let (began, mut next, mut entries, mut transfers) = (Instant::now(), first, Vec::new(), 0);
        let (connection, last) = (source.link.connection.clone(), source.last);
        let (mut is_sound, mut is_unusable, mut is_refused) = (true, false, false);
        while next <= last && transfers < PAGE_TRANSFERS_MAX && began.elapsed() < PAGE_TIME_MAX {
            let received =
                self.await_on(&connection, SILENCE_MAX, TRICKLE_MAX, receive(&mut source, next..=last)).await;
            let Some(Ok((height, proved))) = received else {
                is_sound = false;
                is_refused = matches!(received, Some(Err(Setback::Hearsay { .. })));
                is_unusable = matches!(
                    received,
                    Some(Err(Setback::Refused { cause: Cause::Pruned, .. } | Setback::Newer))
                );
                break;
            };
            transfers += proved.iter().map(|one| one.outcomes().len()).sum::<usize>();
            entries.extend(proved);
            next = next.max(height.next());
        }
        let validator = source.link.validator;
        if next == first {
            let prove = |link| open_serving(link, holder, first, last);
            if is_unusable {
                // A liar can show a proof from before the checkpoint, or in a newer format. So that counts only if nobody
                // has a better one.
                failed.lock().insert(validator);
                self.for_bulk().read(None, prove).await?;
            }
            // The witnesses tell a pruned block from one validator's failure.
            self.agreed_digest(request(holder, first, first)).await?;
            failed.lock().insert(validator);
            if is_refused {
                let serving =
                    self.for_bulk().read(draw(), prove).await.map_err(|error| Error::MaybePruned {
                        detail: format!(
                            "no source within reach serves the movements of block {first}: {error}"
                        ),
                    })?;
                return Box::pin(self.fetch_page(holder, first..=last, Some(serving), failed)).await;
            }
            let source = if self.is_observer(validator) {
                "an observer".into()
            } else {
                format!("validator {validator}")
            };
            let detail = format!("{source} does not serve the movements of block {first}");
            return Err(Error::Unavailable { detail });
        }
        // An observer that drips would be asked for every page, and a validator only by chance, so that gets one turn.
        let failures = self.validators().filter(|other| failed.lock().contains(*other)).count();
        let has_turn = source.turn.goes_on(failures);
        if (self.is_observer(validator) || !has_turn) && next <= last && transfers < PAGE_TRANSFERS_MAX {
            failed.lock().insert(validator);
        }
        // On a slow uplink, more is on its way already, and another validator would have to send it again.
        let goes_on = is_sound && next <= last && transfers > 0 && has_turn;
        Ok(Page { validator, first, last: Height(next.0 - 1), entries, rest: goes_on.then_some(source) })
    }

    /// The digest fits any chain that has movements in the same places, so the page's proofs must stand too. If they
    /// do not, the client has news.
    async fn check_page(
        &self,
        holder: Holder,
        page: Page,
        asking: Asking,
        failed: &Mutex<ValidatorSet>,
    ) -> Result<Page, Error> {
        let mut digest = MovementsDigest::default();
        page.entries.iter().for_each(|one| digest.add(one.height().0, one.index()));
        let (agreed, is_canonical) = loop {
            let (words, agreed) = (self.asking(), self.agreed_digest(request(holder, page.first, page.last)));
            let checked = try_join(agreed, self.is_canonical(asking.again()).map(Ok)).await?;
            if !self.has_lapsed_words(words) {
                break checked;
            }
        };
        if digest != agreed {
            failed.lock().insert(page.validator);
            let detail = format!("validator {} leaves out movements", page.validator);
            return Err(if self.witnesses() == 1 {
                Error::Wrong { detail }
            } else {
                Error::Unavailable { detail }
            });
        }
        is_canonical.map(|_| page)
    }

    async fn agreed_digest(&self, request: MovementsRequest) -> Result<MovementsDigest, Error> {
        let ask = |validator| {
            let (link, request) = (self.link(validator).clone(), request.clone());
            async move { link.witness(Call::GetMovementsDigest(request)).await }
        };
        let mut words = Words::new(self.live_witnesses());
        let plan = Plan { kind: Kind::Read, prefer: None, width: self.witnesses() };
        self.race(plan, ask, move |digest| words.hear(digest)).await
    }
}

/// The entries that one validator lists for the blocks from `first` to `last`.
struct Page {
    validator: ValidatorId,
    first: Height,
    last: Height,
    entries: Vec<Confirmation>,
    rest: Option<Source>,
}

struct Source {
    link: Arc<Link>,
    stream: Streaming<Movements>,
    last: Height,
    turn: Turn,
    /// What it has sent and no page has taken yet.
    unread: Option<(Height, Vec<Confirmation>)>,
}

pub(crate) fn request(holder: Holder, first: Height, last: Height) -> MovementsRequest {
    let holder = match holder {
        Holder::Member(member) => movements_request::Holder::Member(member.0.into()),
        Holder::Account(account) => movements_request::Holder::Account(account.0),
    };
    let span = Span { from_height: first.0, until_height: Some(last.0), ..Span::default() };
    MovementsRequest { span: Some(span), holder: Some(holder), with_proofs: true, without_movements: true }
}

async fn open(link: Arc<Link>, holder: Holder, first: Height, last: Height) -> Result<Source, Setback> {
    let stream = link
        .api
        .clone()
        .follow_movements(checked_by_client(request(holder, first, last)))
        .await?
        .into_inner();
    Ok(Source { link, stream, last, turn: Turn::default(), unread: None })
}

/// As `open`, but it waits until the source has shown that it holds the `first` block.
async fn open_serving(
    link: Arc<Link>,
    holder: Holder,
    first: Height,
    last: Height,
) -> Result<Source, Setback> {
    let mut source = open(link, holder, first, last).await?;
    let received = receive(&mut source, first..=last).await?;
    match received.0 < first {
        true => Err(Setback::lie("its movements begin too early")),
        false => Ok(Source { unread: Some(received), ..source }),
    }
}

/// The height that the stream has reached, and the entries that it shows in that block.
async fn receive(
    Source { link, stream, unread, turn, .. }: &mut Source,
    wanted: RangeInclusive<Height>,
) -> Result<(Height, Vec<Confirmation>), Setback> {
    if let Some(unread) = unread.take() {
        return Ok(unread);
    }
    let asked_at = Instant::now();
    let reply = stream.message().await?.ok_or_else(|| Setback::unreachable("it ended the stream"))?;
    let bytes = reply.inclusions.iter().chain([&reply.finality]).map(|part| part.len()).sum();
    turn.count_wait(asked_at.elapsed(), bytes);
    let height = Height(reply.height);
    if reply.inclusions.is_empty() {
        return Ok((height.min(*wanted.end()), Vec::new()));
    }
    let sealed = link.chain.prove_at(height, &reply.finality, &link.api).await?;
    let check = |inclusion: &bytes::Bytes| Confirmation::check(link.validator, decode(inclusion)?, [&sealed]);
    let proved: Vec<_> = reply.inclusions.iter().map(check).collect::<Result<_, _>>()?;
    if !wanted.contains(&height) || !proved.is_sorted_by(|a, b| a.index() < b.index()) {
        return Err(Setback::lie("its movements are out of order"));
    }
    Ok((height, proved))
}
