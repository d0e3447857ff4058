use switchyard_engine::budget::{Budget, usual_cap_bytes};

use super::*;
use crate::backlog::{CREDITED_WAIT_MAX, ROOM_WAIT_MAX, TURN_WAIT_MAX};

struct Ticket {
    number: u64,
    bytes: usize,
}

impl Queued for Ticket {
    fn bytes(&self) -> usize {
        self.bytes
    }

    fn cost(&self) -> usize {
        self.bytes
    }
}

fn tickets(numbers: std::ops::Range<u64>, bytes: usize) -> Vec<Ticket> {
    numbers.map(|number| Ticket { number, bytes }).collect()
}

fn numbers(tickets: &[Ticket]) -> Vec<u64> {
    tickets.iter().map(|ticket| ticket.number).collect()
}

#[test]
fn a_single_transfer_passes_a_large_file_and_has_room_kept_for_it() {
    let (admission_queue, start) = (AdmissionQueue::default(), Instant::now());
    admission_queue.push(start, admission_queue.new_stream(), tickets(0..10, 50_000));
    admission_queue.push(start, admission_queue.new_stream(), tickets(10..11, 150));
    let runs = |bytes| {
        let room = Room { bytes, window_bytes: bytes, uplink_bytes: usize::MAX };
        admission_queue
            .queues
            .lock()
            .cut(Some(room), start)
            .runs
            .iter()
            .map(|run| numbers(run))
            .collect::<Vec<_>>()
    };
    assert_eq!(runs(usize::MAX), [vec![10], vec![0, 1]]);
    admission_queue.push(start, admission_queue.new_stream(), tickets(11..12, 150));
    assert_eq!(runs(60_000), [vec![11]]);
}

#[test]
fn waiting_is_bounded_in_bytes_and_in_time() {
    let (admission_queue, start) = (AdmissionQueue::default(), Instant::now());
    let stream = admission_queue.new_stream();
    assert!(admission_queue.push(start, stream, tickets(0..2, BACKLOG_BYTES_MAX / 2)).is_empty());
    assert_eq!(numbers(&admission_queue.push(start, stream, tickets(2..3, 1))), [2]);
    admission_queue.push(start, admission_queue.new_stream(), tickets(3..4, 150));
    let overdue =
        |waited| numbers(&admission_queue.queues.lock().cut(Some(Room::default()), start + waited).overdue);
    assert_eq!(overdue(2 * ROOM_WAIT_MAX), [3]);
    assert_eq!(overdue(TURN_WAIT_MAX + ROOM_WAIT_MAX), [0, 1]);
}

#[test]
fn a_file_stops_at_the_window_while_single_transfers_pass() {
    let (admission_queue, start) = (AdmissionQueue::default(), Instant::now());
    admission_queue.push(start, admission_queue.new_stream(), tickets(0..10, 50_000));
    let cut = |window_bytes| {
        let runs = admission_queue
            .queues
            .lock()
            .cut(Some(Room { bytes: 1 << 20, window_bytes, uplink_bytes: usize::MAX }), start)
            .runs;
        runs.iter().map(|run| numbers(run)).collect::<Vec<_>>()
    };
    assert_eq!(cut(1), [[0]]);
    admission_queue.push(start, admission_queue.new_stream(), tickets(10..11, 150));
    assert_eq!(cut(0), [[10]]);
    assert_eq!(cut(50_001), [[1, 2]]);
}

const STEP: Duration = Duration::from_millis(10);

/// Each client offers so many submissions in every step, and the engine takes 100. Returns how many of each one's were
/// served in the second second, how many were refused as they came, and how many after a wait.
fn flood<const N: usize>(offers: [usize; N]) -> [[usize; 3]; N] {
    let (admission_queue, start, mut counts) = (AdmissionQueue::default(), Instant::now(), [[0; 3]; N]);
    let visitors = offers.map(|_| admission_queue.new_visitor());
    for step in 0..200 {
        let (now, counted) = (start + STEP * step, usize::from(step >= 100));
        admission_queue.set_intake(Err(DropReason::Busy));
        for (client, (visitor, offered)) in visitors.iter().zip(offers).enumerate() {
            let mut admission = admission_queue.admit(now, visitor, visitor.calls, None, offered * 150);
            let admitted = (0..offered).filter_map(|_| admission.reserve(150));
            let admitted: Vec<_> = admitted.map(|_| Ticket { number: client as u64, bytes: 150 }).collect();
            counts[client][1] += counted * (offered - admitted.len());
            counts[client][1] += counted * admission_queue.push(now, visitor.calls, admitted).len();
        }
        admission_queue.set_intake(Ok(Room {
            bytes: 1 << 20,
            window_bytes: 100 * 150,
            uplink_bytes: usize::MAX,
        }));
        let Cut { runs, overdue, first_arrival } = admission_queue.cut(now);
        assert!(counted == 0 || now - first_arrival.unwrap() < ROOM_WAIT_MAX / 2);
        runs.iter().flatten().for_each(|ticket| counts[ticket.number as usize][0] += counted);
        overdue.iter().for_each(|ticket| counts[ticket.number as usize][2] += counted);
    }
    counts
}

#[test]
fn floods_get_equal_shares_beside_a_light_client_and_the_rest_is_refused_at_once() {
    let [large, small, light] = flood([1_000, 150, 2]);
    assert_eq!(light, [200, 0, 0]);
    for [served, _, refused_late] in [large, small] {
        assert!((4_700..5_100).contains(&served) && refused_late == 0, "{large:?}, {small:?}");
    }
}

#[test]
fn a_flood_that_pauses_passes_for_a_light_client_only_once_the_window_has_had_room() {
    let (admission_queue, start) = (AdmissionQueue::default(), Instant::now());
    let stream = admission_queue.new_stream();
    let cut_at = |waits, window_bytes| {
        admission_queue.set_intake(Ok(Room { bytes: 1 << 20, window_bytes, uplink_bytes: usize::MAX }));
        let Cut { runs, overdue, .. } = admission_queue.cut(start + ROOM_WAIT_MAX * waits);
        [runs.len(), overdue.len()]
    };
    admission_queue.push(start, stream, tickets(0..1_000, 150));
    assert_eq!([cut_at(2, 0), cut_at(4, 0)], [[0, 1_000], [0, 0]]);
    admission_queue.push(start + ROOM_WAIT_MAX * 4, stream, tickets(0..1, 150));
    assert_eq!([cut_at(4, 0), cut_at(4, 1)], [[0, 0], [1, 0]]);
    admission_queue.push(start + ROOM_WAIT_MAX * 4, stream, tickets(0..1, 150));
    assert_eq!(cut_at(4, 0), [1, 0]);
}

/// What the least cap and the default one give to clients.
fn least_and_usual_bytes() -> [usize; 2] {
    let committee = switchyard_types::Committee::new(49);
    [CLIENT_BYTES_MIN, Budget::new(usual_cap_bytes(committee), committee).unwrap().clients_bytes]
}

#[test]
fn clients_that_hold_all_they_can_leave_memory_for_one_that_holds_little() {
    for (bytes, hoarders) in
        least_and_usual_bytes().into_iter().flat_map(|its| [1, 8, 100].map(|many| (its, many)))
    {
        let (admission_queue, now) = (AdmissionQueue::<Ticket>::new(bytes), Instant::now());
        let reserve =
            |visitor: &Visitor| admission_queue.admit(now, visitor, visitor.calls, None, 150).reserve(150);
        let visitors: Vec<_> = (0..hoarders).map(|_| admission_queue.new_visitor()).collect();
        let _held: Vec<_> = visitors.iter().cycle().take(bytes / 250).filter_map(reserve).collect();
        assert!((bytes * 7 / 8..bytes).contains(&admission_queue.reserved_bytes()));
        assert!(reserve(&visitors[0]).is_none() && reserve(&admission_queue.new_visitor()).is_some());
    }
}

/// A client that has payments without end, and sends them on credit.
struct Eager {
    visitor: Visitor,
    stream: StreamId,
    credit: Credit,
    /// The memory of all that it has sent. Nothing is ever answered.
    held: Vec<Charge>,
}

impl Eager {
    fn new(admission_queue: &AdmissionQueue<Ticket>) -> Self {
        let (visitor, stream) = (admission_queue.new_visitor(), admission_queue.new_stream_with_credit());
        Self { visitor, stream, credit: Credit::default(), held: Vec::new() }
    }

    /// Panics if anything is refused.
    fn send(&mut self, admission_queue: &AdmissionQueue<Ticket>, now: Instant, number: u64) {
        admission_queue.grant(&self.visitor, self.stream, &mut self.credit, true);
        let count = self.credit.unused_bytes().div_ceil(150);
        let mut admission =
            admission_queue.admit(now, &self.visitor, self.stream, Some(&mut self.credit), count * 150);
        self.held.extend((0..count).map(|_| admission.reserve(150).expect("it was sent on credit")));
        let tickets = (0..count).map(|_| Ticket { number, bytes: 150 }).collect();
        assert!(admission_queue.push(now, self.stream, tickets).is_empty());
    }
}

fn room(window_bytes: usize) -> Result<Room, DropReason> {
    Ok(Room { bytes: 1 << 20, window_bytes, uplink_bytes: usize::MAX })
}

#[test]
fn streams_with_credit_share_the_window_and_queue_only_briefly() {
    let (admission_queue, start, mut served) = (AdmissionQueue::default(), Instant::now(), [0; 3]);
    let mut clients = [(); 3].map(|()| Eager::new(&admission_queue));
    for step in 0..200 {
        let now = start + STEP * step;
        admission_queue.set_intake(room(100 * 150));
        (0..).zip(&mut clients).for_each(|(number, client)| client.send(&admission_queue, now, number));
        let Cut { runs, overdue, first_arrival } = admission_queue.cut(now);
        assert!(overdue.is_empty() && (step < 100 || now - first_arrival.unwrap() < ROOM_WAIT_MAX / 2));
        runs.iter().flatten().for_each(|ticket| served[ticket.number as usize] += 1);
    }
    assert!(served.iter().all(|count| (6_500..6_800).contains(count)), "{served:?}");
}

#[test]
fn what_was_sent_on_credit_outlasts_a_stall_but_not_a_validator_that_is_behind() {
    let start = Instant::now();
    let is_refused = |intake, waited| {
        let admission_queue = AdmissionQueue::default();
        Eager::new(&admission_queue).send(&admission_queue, start, 0);
        admission_queue.set_intake(Err(intake));
        !admission_queue.cut(start + waited).overdue.is_empty()
    };
    assert!(!is_refused(DropReason::Busy, CREDITED_WAIT_MAX));
    assert!(is_refused(DropReason::Busy, CREDITED_WAIT_MAX + STEP));
    assert!(is_refused(DropReason::Behind, ROOM_WAIT_MAX + STEP));
}

/// That is twice a busy member's load on the busiest night, for over a second.
#[test]
fn the_usual_cap_gives_one_client_credit_for_100_000_open_transfers() {
    for (clients_bytes, suffices) in least_and_usual_bytes().into_iter().zip([false, true]) {
        let admission_queue = AdmissionQueue::<Ticket>::new(clients_bytes);
        let Eager { visitor, stream, mut credit, .. } = Eager::new(&admission_queue);
        let (now, mut held) = (Instant::now(), Vec::new());
        while held.len() < 100_000 && credit.unused_bytes() > 0 {
            held.push(
                admission_queue.admit(now, &visitor, stream, Some(&mut credit), 220).reserve(220).unwrap(),
            );
            admission_queue.grant(&visitor, stream, &mut credit, true);
        }
        assert_eq!((held.len() == 100_000, admission_queue.is_short_of_memory()), (suffices, !suffices));
    }
}

#[test]
fn credit_ends_before_memory_does_unless_the_stream_is_owed_nothing() {
    least_and_usual_bytes().into_iter().for_each(spend_all_memory);
}

fn spend_all_memory(bytes: usize) {
    let (admission_queue, start) = (AdmissionQueue::new(bytes), Instant::now());
    let mut clients = [(); 4].map(|()| Eager::new(&admission_queue));
    admission_queue.set_intake(room(1 << 20));
    for now in (0..500).map(|step| start + STEP * step) {
        clients.iter_mut().for_each(|client| client.send(&admission_queue, now, 0));
        admission_queue.cut(now);
    }
    assert!(admission_queue.reserved_bytes() > bytes * 7 / 8);
    let Eager { visitor, stream, credit, .. } = &mut clients[0];
    for is_owed in [true, false] {
        admission_queue.grant(visitor, *stream, credit, is_owed);
        assert_eq!(credit.unused_bytes() == 0, is_owed);
    }
}

#[test]
fn what_passes_the_credit_is_refused_but_for_one_submission_that_began_within_it() {
    let admission_queue = AdmissionQueue::default();
    let Eager { visitor, stream, mut credit, .. } = Eager::new(&admission_queue);
    let mut admission =
        admission_queue.admit(Instant::now(), &visitor, stream, Some(&mut credit), 3 * 50_000);
    assert_eq!([(); 3].map(|()| admission.reserve(50_000).is_some()), [true, true, false]);
}

/// A short submission with this cost.
struct Order(usize);

impl Queued for Order {
    fn bytes(&self) -> usize {
        200
    }

    fn cost(&self) -> usize {
        self.0
    }
}

#[test]
fn costly_orders_get_the_share_of_as_many_bytes_and_wait_without_being_refused() {
    let (queue, now) = (AdmissionQueue::default(), Instant::now());
    let room = Room { bytes: 1 << 20, window_bytes: 1 << 20, uplink_bytes: usize::MAX };
    queue.set_intake(Ok(room));
    for (cost, count) in [(60_000, 5000), (200, 20_000)] {
        let orders = (0..count).map(|_| Order(cost)).collect();
        assert!(queue.push(now, queue.new_stream_with_credit(), orders).is_empty());
    }
    let (mut of_orders, mut of_payments) = (0, 0);
    for _ in 0..20 {
        let costs = Vec::from_iter(queue.cut(now).runs.iter().flatten().map(Order::cost));
        assert!(costs.iter().sum::<usize>() <= BATCH_BYTES_MAX);
        costs
            .into_iter()
            .for_each(|cost| *if cost > 200 { &mut of_orders } else { &mut of_payments } += cost);
    }
    assert!(of_orders.abs_diff(of_payments) <= BATCH_BYTES_MAX, "{of_orders} and {of_payments}");
}

/// The window frees 30 kB in each millisecond, and the short lists of many streams would take all of that.
#[test]
fn a_costly_order_gets_its_turn_among_light_streams_and_holds_no_single_transfer_up() {
    let (queue, start) = (AdmissionQueue::default(), Instant::now());
    let push = |now, costs: &[usize]| {
        assert!(
            queue
                .push(now, queue.new_stream_with_credit(), costs.iter().copied().map(Order).collect())
                .is_empty()
        )
    };
    push(start, &[100_000; 100]);
    (0..2_000).for_each(|_| push(start, &[20_000, 8_000]));
    (0..3).for_each(|_| push(start, &[BATCH_BYTES_MAX]));
    let (mut room, mut turns) = (0, Vec::new());
    for millis in 0..600 {
        let now = start + Duration::from_millis(millis);
        room += 30_000;
        push(now, &[200]);
        let cut = queue
            .queues
            .lock()
            .cut(Some(Room { bytes: room, window_bytes: 0, uplink_bytes: usize::MAX }), now);
        let costs = Vec::from_iter(cut.runs.iter().flatten().map(Order::cost));
        room -= costs.iter().sum::<usize>();
        match costs[..] {
            [BATCH_BYTES_MAX] => turns.push(millis),
            [] => panic!("a transfer waits for an order at {millis} ms"),
            _ => {}
        }
    }
    assert!(matches!(turns[..], [..10, 400..420]), "{turns:?}");
}
