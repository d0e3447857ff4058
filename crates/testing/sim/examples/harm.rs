use std::{cell::RefCell, fs::File, io::{BufWriter, Write}, rc::Rc, time::Duration};
use switchyard_sim::*;
#[global_allocator]
static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
#[allow(unsafe_code)]
unsafe extern "C" { safe fn fork() -> i32; safe fn dup2(a: i32, b: i32) -> i32; safe fn wait(s: usize) -> i32; }
fn var<T: std::str::FromStr>(n: &str, d: T) -> T { std::env::var(n).ok().and_then(|v| v.parse().ok()).unwrap_or(d) }
fn ms(n: u64) -> Duration { Duration::from_millis(n) }
fn main() {
    let wan: toml::Table = std::fs::read_to_string(var("WAN", "/work/wt2/failures/wan5.toml".to_string())).unwrap().parse().unwrap();
    let trips: Vec<Vec<u64>> = wan["round_trip_ms"].clone().try_into().unwrap();
    let (sites, n) = (trips.len(), var("N", 49usize));
    // 40 tagged transfers in one payment weigh about as much as 14 singly signed ones.
    let mut hw = Hardware::new(8.0, 5000.0);
    hw.costs.signature *= 14; hw.costs.submission = Duration::from_nanos(3200 * 14); hw.costs.transfer = Duration::ZERO;
    hw.costs.packet = Duration::from_micros(var("PK", 6)); hw.costs.byte = Duration::from_nanos(var("BY", 10));
    let log: Rc<RefCell<Option<BufWriter<File>>>> = Rc::default();
    let l = log.clone();
    let trace = Trace::new(Detail::Messages, move |line| if let Some(f) = &mut *l.borrow_mut() { writeln!(f, "{line:.2500}").unwrap() });
    let mut c = Cluster::start(Setup { seed: var("SEED", 0), segment_bytes: 2 << 20, map: Some(Map::new(trips)), ..Setup::on(hw, protocol(&var("P", "panel".to_string())).name, n) }, Some(trace));
    c.expect_voting(&c.everyone(), ms(8000));
    let busy = [var("A", 3), var("B", 4)];
    // One crowd for each machine.
    let crowds: Vec<_> = (0..n).map(|m| c.add_crowd(Crowd { transfers_per_payment: 40, is_tagged: true, ..Crowd::at(&[m]) }, if busy.contains(&m) { 400 } else { 10 + m as u64 })).collect();
    c.run_for(ms(8000));
    let rate = var("RATE", 100_000u64) * 40 / 14;
    for m in 0..n { c.set_rate(crowds[m], if busy.contains(&m) { rate * 2 / 5 } else { rate / 5 / (n as u64 - 2) }); }
    c.run_for(ms(var("RAMP", 2500)));
    let (tag, mut running) = (var("LAB", String::new()), 0);
    for case in std::env::args().skip(1) {
        if running == var("J", 4) { wait(0); running -= 1; }
        running += 1;
        if fork() != 0 { continue; }
        *log.borrow_mut() = Some(BufWriter::new(File::create(format!("/tmp/failures/{tag}.{case}.trace")).unwrap()));
        let mut out = File::create(format!("/tmp/failures/{tag}.{case}.out")).unwrap();
        dup2(std::os::fd::IntoRawFd::into_raw_fd(File::create(format!("/tmp/failures/{tag}.{case}.err")).unwrap()), 2);
        let p: Vec<_> = case.split(':').collect();
        let leader = c.leader().unwrap();
        let rest = || (0..n).filter(|m| *m != leader && !busy.contains(m));
        let f = (n - 1) / 3;
        let v: Vec<usize> = match p[1] {
            "leader" => vec![leader],
            "region" => (0..n).filter(|m| m % sites == leader % sites).collect(),
            "16" => rest().rev().take(f).collect(),
            "16l" => rest().rev().take(f - 1).chain([leader]).collect(),
            "none" => vec![],
            r => (0..n).filter(|m| m % sites == r[1..].parse::<usize>().unwrap()).collect(),
        };
        writeln!(out, "leader {leader} victims {v:?}").unwrap();
        match p[0] {
            "kill" | "restart" => v.iter().for_each(|m| c.kill(*m)),
            "freeze" => v.iter().for_each(|m| c.pause(*m)),
            "lag" => { c.impose(Rule::one_way(&v, &c.others(&v), Effect::Delay(ms(300))).only(&[Topic::Proposal])); }
            "cut" => { c.isolate(&v); }
            k => c.conspire(&v, &k.split('+').map(|k| clap::ValueEnum::from_str(k, true).unwrap()).collect::<Vec<Kind>>()),
        }
        let total: u64 = p[2].parse().unwrap();
        let step = if total > 3000 { 500 } else { 100 };
        let (mut worst, mut late, mut refused_all, mut views) = (0, 0, 0, 0);
        let count = |c: &Cluster| (0..n).filter(|m| !v.contains(m)).filter_map(|m| c.status(m)).fold((0, 0), |a, s| (a.0 + s.counters.batches_fetched, a.1 + s.counters.parcels_missed));
        for t in (step..=total).step_by(step as usize) {
            if p[0] == "restart" && t > var("DOWN", 2000) { v.iter().for_each(|m| c.restart(*m)); }
            let before = count(&c);
            let fig = c.measure(ms(step));
            let after = count(&c);
            let ok = || (0..n).filter(|m| !v.contains(m));
            let w = |m: usize, p| fig.of(crowds[m]).wait(p).map_or(0, |w| w.as_millis());
            let max = ok().map(|m| w(m, 100)).max().unwrap();
            let refused = ok().map(|m| fig.of(crowds[m]).refused).sum::<u64>() * 14 / 40;
            let s = c.status(busy[0]).unwrap();
            worst = max.max(worst); refused_all += refused; views += fig.view_changes;
            if t > total * 5 / 7 { late = max.max(late); }
            writeln!(out, "{t:>5} k/s {:>4} A {:>4}/{:>4} B {:>4}/{:>4} max {max:>4} refused {refused:>5} e{} view {} leader {:?} panel {:?} voters {} fetched {} missed {} dropped {}",
                fig.committed_per_second() * 14 / 40000, w(busy[0], 50), w(busy[0], 100), w(busy[1], 50), w(busy[1], 100), s.epoch, s.round, s.leader.map_or(99, |l| l.0), s.panel.map_or(0, |p| p.len()), s.voters, after.0 - before.0, after.1 - before.1, fig.usage.frames_dropped).unwrap();
        }
        println!("{tag} {case}: slowest {worst}, at the end {late}, refused {refused_all}, views {views}");
        log.borrow_mut().take();
        std::process::exit(0);
    }
    while wait(0) > 0 {}
    std::process::exit(0);
}
