//! Where the validators are, and how long their clients would wait under a given leader and panel.
//!
//! Validators that are close together count as one site, so the work depends on the number of sites and hardly
//! on the number of validators. Only the network's delays are modelled.

use std::cmp::Reverse;
use std::time::Duration;

use super::bearings::Bearings;
use crate::*;

/// A map with more places than this has its closest ones merged.
const SITES_MAX: usize = 20;
/// Validators within this round trip of a site's first member belong to the site.
const SITE_RADIUS: Duration = Duration::from_millis(6);
/// A longer round trip counts as this, and so does an unknown one. A liar that seems very far away would otherwise
/// make every gain look small.
const DISTANCE_MAX: Duration = Duration::from_millis(400);
/// The distance between two sites is taken among so many members of each.
const WITNESSES_PER_SITE: usize = 7;
/// The remotest validators may all be liars, who cannot be told from a remote site. So no wait counts for more
/// than this share of a sure honest one.
const OUTLIER_PERCENT: u64 = 160;
/// Panels are tried on the way to so many sites. The first sites of a map are its outermost.
const DIRECTIONS_MAX: usize = 7;
/// Among hundreds of members, several are always slow or out of touch. Each group of validators after the first adds
/// this to the fewest that a panel must be able to spare.
const SPARES_PER_GROUP: usize = 5;

/// Microseconds or validators, for each site.
type BySite = [u32; SITES_MAX];

/// The validators that cast a proposal's first vote. `None` stands for everyone.
pub type Panel = Option<ValidatorSet>;

/// A panel, and what clients would wait with it: three parts of the longest wait, and one of the mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    pub panel: Panel,
    pub wait: Duration,
}

/// Where a leader is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Position {
    site: usize,
    /// One way, to each site.
    delays: BySite,
}

pub struct Map {
    committee: Committee,
    quorum: usize,
    sites: Vec<Vec<ValidatorId>>,
    /// One way, from each site to each other.
    delays: Vec<BySite>,
    sizes: BySite,
    /// By validator.
    positions: Vec<Option<Position>>,
}

impl Map {
    /// The map of `validators`, if they are a quorum. Earlier ones get a panel's seats before their neighbours.
    pub fn draw(
        committee: Committee,
        model: FaultModel,
        validators: &[ValidatorId],
        distance: impl Fn(ValidatorId, ValidatorId) -> Option<Duration>,
    ) -> Option<Self> {
        let quorum = committee.quorum(model);
        if validators.len() < quorum {
            return None;
        }
        let distance = |a, b| {
            if a == b { Duration::ZERO } else { distance(a, b).unwrap_or(DISTANCE_MAX).min(DISTANCE_MAX) }
        };
        let bearings = Bearings::take(committee, validators, distance);
        let distance = |a, b| bearings.correct(a, b, distance(a, b));
        let sites = group(validators, distance);
        let (mut delays, mut sizes) = (vec![BySite::default(); sites.len()], BySite::default());
        for (here, members) in sites.iter().enumerate() {
            sizes[here] = members.len() as u32;
            for (there, others) in sites[..=here].iter().enumerate() {
                let delay = usual_delay(members, others, distance);
                (delays[here][there], delays[there][here]) = (delay, delay);
            }
        }
        let mut positions = vec![None; committee.numbers()];
        for (site, members) in sites.iter().enumerate() {
            for member in members {
                let mut position = Position { site, delays: delays[site] };
                // Merged sites are so wide that it matters which of their members leads.
                if sites.len() == SITES_MAX {
                    position.delays = std::array::from_fn(|to| usual_delay(&[*member], &sites[to], distance));
                }
                positions[member.index()] = Some(position);
            }
        }
        Some(Self { committee, quorum, sites, delays, sizes, positions })
    }

    /// Such validators then get a panel's seats only where their site has no others.
    pub(super) fn seat_last(&mut self, is_slow: impl Fn(ValidatorId) -> bool) {
        self.sites.iter_mut().for_each(|members| members.sort_by_cached_key(|member| is_slow(*member)));
    }

    pub fn sites(&self) -> &[Vec<ValidatorId>] {
        &self.sites
    }

    pub fn position(&self, validator: ValidatorId) -> Option<&Position> {
        self.positions[validator.index()].as_ref()
    }

    /// What clients would wait under `leader`, as in a [`Plan`].
    pub fn wait(&self, leader: &Position, panel: Panel) -> Duration {
        let wide = self.wait_with(leader, &self.sizes, self.quorum);
        panel.map_or(wide, |panel| self.judge(leader, &self.count(panel), panel.len(), wide))
    }

    /// The best panel of `eligible` validators for `leader`, or everyone if none gains much.
    pub fn plan(&self, leader: &Position, eligible: ValidatorSet) -> Plan {
        let (wide, available) = (self.wait(leader, None), self.count(eligible));
        let directions = || (0..self.sites.len().min(DIRECTIONS_MAX)).filter(|site| *site != leader.site);
        let orders: Vec<_> =
            directions().chain([leader.site]).map(|towards| self.on_the_way(leader, towards)).collect();
        let judged = |seats: BySite, size| (self.judge(leader, &seats, size, wide), seats, size);
        let best_of_size = |size| {
            let panels = orders.iter().map(|order| fill(order, &available, size));
            panels
                .min_by_key(|seats| self.wait_lacking(1, leader, seats, size))
                .map(|seats| judged(seats, size))
        };
        let sizes = self.panel_sizes(available.iter().sum::<u32>() as usize);
        // Of two panels that are as quick, the larger has more spares.
        let best =
            sizes.filter_map(best_of_size).min_by_key(|(wait, _, size)| (wait.as_millis(), Reverse(*size)));
        let Some(best @ (_, seats, size)) = best else { return Plan { panel: None, wait: wide } };

        // The members at the smallest site are spares, which may serve better elsewhere.
        let spares = (0..self.sites.len()).filter(|site| seats[*site] > 0).min_by_key(|site| seats[*site]);
        let moved = directions().filter_map(|to| {
            let mut seats = seats;
            seats[to] += std::mem::take(&mut seats[spares?]);
            (seats[to] <= available[to]).then(|| judged(seats, size))
        });
        let (wait, seats, _) = moved.fold(best, |best, other| if other.0 < best.0 { other } else { best });
        if wait + (wait / 32).max(Duration::from_millis(5)) < wide {
            Plan { panel: Some(self.seat(&seats, eligible)), wait }
        } else {
            Plan { panel: None, wait: wide }
        }
    }

    /// All sites, by how small a detour they are on the way to one of them.
    fn on_the_way(&self, from: &Position, towards: usize) -> Vec<usize> {
        let mut order: Vec<_> = (0..self.sites.len()).collect();
        order.sort_by_key(|&site| (from.delays[site] + self.delays[towards][site], from.delays[site]));
        order
    }

    /// Some member is always slow, and now and then two are. If those stall the panel, it ends up `wide`, and late.
    fn judge(&self, leader: &Position, seats: &BySite, size: usize, wide: Duration) -> Duration {
        let [usual, rare] = [1, 2].map(|lacking| self.wait_lacking(lacking, leader, seats, size));
        (usual * 7 + rare.min(wide * 5 / 4)) / 8
    }

    fn wait_lacking(&self, lacking: usize, leader: &Position, seats: &BySite, size: usize) -> Duration {
        self.wait_with(leader, seats, self.committee.panel_quorum(size) + lacking)
    }

    /// The least sizes of panels that can spare 1, 2, 3, 5, 8 and more members.
    fn panel_sizes(&self, available: usize) -> impl Iterator<Item = usize> {
        let spares = std::iter::successors(Some(1), |spares: &usize| Some((spares * 3).div_ceil(2)));
        let spares = spares.skip_while(|spares| *spares < SPARES_PER_GROUP * (self.committee.groups() - 1));
        let sizes = spares.map(|spares| self.committee.liars_max() + 2 * spares + 1);
        sizes.take_while(move |size| *size <= available && *size < self.committee.size())
    }

    fn count(&self, validators: ValidatorSet) -> BySite {
        let mut counts = BySite::default();
        for (count, members) in counts.iter_mut().zip(&self.sites) {
            *count = members.iter().filter(|member| validators.contains(**member)).count() as u32;
        }
        counts
    }

    fn seat(&self, seats: &BySite, eligible: ValidatorSet) -> ValidatorSet {
        let sites = self.sites.iter().zip(seats);
        let seated = sites.flat_map(|(members, seats)| {
            members.iter().copied().filter(move |member| eligible.contains(*member)).take(*seats as usize)
        });
        seated.collect()
    }

    /// A transfer goes to the leader, its proposal to the `voters`, their votes to everyone, and the seals home.
    fn wait_with(&self, leader: &Position, voters: &BySite, needed: usize) -> Duration {
        let proposed = &leader.delays;
        let mut sealed = self.wave(proposed, voters, needed);
        sealed.iter_mut().zip(proposed).for_each(|(sealed, proposed)| *sealed = (*sealed).max(*proposed));
        let certified = self.wave(&sealed, &self.sizes, self.quorum);
        let mut waits: [_; SITES_MAX] = std::array::from_fn(|site| {
            (u64::from(proposed[site] + certified[site]), u64::from(self.sizes[site]))
        });
        let waits = &mut waits[..self.sites.len()];
        waits.sort_unstable();
        let mut passed = 0;
        let sure = waits.iter().rfind(|(_, size)| {
            passed += size;
            passed > self.committee.liars_max() as u64
        });
        let believed = sure.expect("a map holds a quorum").0 * OUTLIER_PERCENT / 100;
        let longest = believed.min(waits[waits.len() - 1].0);
        let sum: u64 = waits.iter().map(|(wait, size)| believed.min(*wait) * size).sum();
        let count: u64 = waits.iter().map(|(_, size)| size).sum();
        Duration::from_micros((3 * longest + sum / count) / 4)
    }

    /// When each site holds `needed` of the votes that `voters` send to everyone at `sent`.
    fn wave(&self, sent: &BySite, voters: &BySite, needed: usize) -> BySite {
        let mut held = BySite::default();
        // Each arrival has its time in the upper half and its votes in the lower, since numbers sort fastest.
        let mut arrivals = [0_u64; SITES_MAX];
        for (held, delays) in held.iter_mut().zip(&self.delays) {
            let mut senders = 0;
            for site in (0..self.sites.len()).filter(|site| voters[*site] > 0) {
                arrivals[senders] = u64::from(sent[site] + delays[site]) << 32 | u64::from(voters[site]);
                senders += 1;
            }
            arrivals[..senders].sort_unstable();
            let mut votes = 0;
            let last = arrivals[..senders].iter().find(|arrival| {
                votes += **arrival as u32 as usize;
                votes >= needed
            });
            *held = last.map_or(DISTANCE_MAX.as_micros() as u32 * 8, |arrival| (arrival >> 32) as u32);
        }
        held
    }
}

/// Founds each new site at the validator that is furthest from all sites so far (Gonzalez, 1985).
fn group(
    validators: &[ValidatorId],
    distance: impl Fn(ValidatorId, ValidatorId) -> Duration,
) -> Vec<Vec<ValidatorId>> {
    let mut homes = vec![(Duration::MAX, 0); validators.len()];
    let mut sites = Vec::new();
    while sites.len() < SITES_MAX {
        let outsiders = validators.iter().zip(&homes).filter(|(_, (away, _))| *away > SITE_RADIUS);
        let Some((&founder, _)) = outsiders.max_by_key(|(validator, (away, _))| (*away, **validator)) else {
            break;
        };
        for (validator, home) in validators.iter().zip(&mut homes) {
            *home = (*home).min((distance(founder, *validator), sites.len()));
        }
        sites.push(Vec::new());
    }
    validators.iter().zip(homes).for_each(|(validator, (_, site))| sites[site].push(*validator));
    sites
}

/// One way, in microseconds. One liar can lengthen a round trip, and only two together can shorten one. So the true
/// ones lie around the lower third.
fn usual_delay(
    these: &[ValidatorId],
    those: &[ValidatorId],
    distance: impl Fn(ValidatorId, ValidatorId) -> Duration,
) -> u32 {
    let mut distances = [Duration::ZERO; WITNESSES_PER_SITE * WITNESSES_PER_SITE];
    let mut count = 0;
    for a in these.iter().take(WITNESSES_PER_SITE) {
        for b in those.iter().take(WITNESSES_PER_SITE).filter(|b| *b != a) {
            distances[count] = distance(*a, *b);
            count += 1;
        }
    }
    distances[..count].sort_unstable();
    distances[count / 3].as_micros() as u32 / 2
}

/// Gives out `size` seats to the sites in `order`.
fn fill(order: &[usize], available: &BySite, size: usize) -> BySite {
    let (mut seats, mut left) = (BySite::default(), size as u32);
    for &site in order {
        seats[site] = available[site].min(left);
        left -= seats[site];
    }
    seats
}
