//! Whether work queues on this machine or on its uplink. Liars can make batches late, but cause such a queue only by real load.

use super::*;
use crate::Room;
use crate::tuning::{BURST_MEMORY, TICK};

/// Work that has waited for so many ticks is in a queue. Ticks leave out the time in which the process did not run.
const TICKS_MAX: u32 = 2;

#[derive(Default)]
pub(super) struct Backlog {
    /// The ledger and the verifiers are each timed by one item at a time, which has waited for so many ticks.
    unexecuted: Option<(ProposalId, u32)>,
    unchecked: Option<(BatchId, u32)>,
    last_seen: Option<Time>,
}

impl Backlog {
    pub fn is_recent(&self, now: Time) -> bool {
        self.last_seen.is_some_and(|seen| now - seen < BURST_MEMORY)
    }
}

/// Counts a tick for the `timed` item, or takes the `newest` in its place. True if it has waited too long.
fn time<T: Copy>(timed: &mut Option<(T, u32)>, is_waiting: impl Fn(T) -> bool, newest: Option<T>) -> bool {
    let older = timed.filter(|(item, _)| is_waiting(*item)).map(|(item, ticks)| (item, ticks + 1));
    *timed = older.or(newest.map(|item| (item, 0)));
    timed.is_some_and(|(_, ticks)| ticks >= TICKS_MAX)
}

impl Core {
    /// Notes which limits keep payments waiting. Call it every [`TICK`].
    pub(super) fn count_limits(&mut self) {
        let (now, me, mempool, uplink) = (self.now, self.me(), &self.mempool, &self.peers.uplink);
        let (room, narrowed) = (mempool.room(now), self.room());
        let is_pipeline_full = || mempool.fills_pipeline(self.chain.tree.pinned_bytes());
        let limits = [
            ("pool", mempool.pool.own_room_bytes() < 2 * Room::RESERVED_BYTES),
            ("window", room.window_bytes == 0),
            ("line", narrowed.uplink_bytes == 0 || uplink.is_too_soon(now, &narrowed)),
            ("pipeline", self.leader == Some(me) && is_pipeline_full()),
        ];
        for (limit, _) in limits.into_iter().filter(|(_, is_reached)| *is_reached) {
            self.counters.limited_ms.add(limit, TICK.as_millis() as u64);
        }
    }

    /// Call it every [`TICK`].
    pub(super) fn watch_backlog(&mut self) {
        let (tree, pool) = (&self.chain.tree, &self.mempool.pool);
        let is_unexecuted = |id| tree.get(id).is_some_and(|node| node.executed.is_none());
        let ready = tree.ready().filter(|node| node.executed.is_none()).map(|node| &node.proposal);
        let newest = ready.max_by_key(|proposal| (proposal.sequence, proposal.id())).map(Proposal::id);
        let is_ledger_late = time(&mut self.backlog.unexecuted, is_unexecuted, newest);

        let is_unchecked = |id| pool.get(id).is_some_and(|held| !held.checked);
        let newest = self.peers.committee().validators().filter_map(|origin| pool.queue(origin).next_back());
        let last = newest.filter(|queued| is_unchecked(queued.id)).max_by_key(|queued| queued.turn);
        let is_check_late = time(&mut self.backlog.unchecked, is_unchecked, last.map(|queued| queued.id));

        if is_ledger_late || is_check_late || self.peers.uplink.is_queueing() {
            self.backlog.last_seen = Some(self.now);
        }
        let have_room = !is_ledger_late && !is_check_late && self.peers.uplink.is_clear();
        let (outlook, tree) = (self.outlook(), &self.chain.tree);
        let proposed = tree.ready().chain(tree.gathering()).flat_map(|node| &node.proposal.batches);
        self.mempool.review_head_start(&outlook, proposed.copied(), have_room);
    }
}
