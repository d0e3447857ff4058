//! The formats on disk: a stored sample that every release must open, and decoders fed with garbage.

use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_engine::wire::Request;
use switchyard_replica::*;
use switchyard_store::{Disk, FORMAT_VERSION, RealDisk};
use switchyard_types::*;

use crate::chain::{Chain, PROTOCOLS};
use crate::machine::*;

fn sample(version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/{version}"))
}

fn contents(disk: &dyn Disk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap().unwrap();
    file.read(0, file.size().unwrap() as usize).unwrap()
}

fn copy(from: &dyn Disk, to: &dyn Disk) {
    for name in from.list().unwrap().iter().filter(|name| *name != "spare") {
        let file = to.create(name).unwrap();
        file.write(0, &contents(from, name)).and_then(|()| file.sync()).unwrap();
    }
    to.sync().unwrap();
}

fn disks_of_sample(version: u32) -> (MemoryDisk, MemoryDisk) {
    let (data, mark) = (MemoryDisk::new(), MemoryDisk::new());
    copy(&RealDisk::new(&sample(version).join("data")).unwrap(), &data);
    copy(&RealDisk::new(&sample(version).join("keys")).unwrap(), &mark);
    (data, mark)
}

/// Whether `bytes` begin with a sound preamble that releases up to 0.6.0 refuse.
fn bars_earlier_releases(bytes: &[u8]) -> bool {
    let Ok((_, version, _, checksum)) = <([u8; 8], u32, NetworkId, u32)>::deserialize(&mut &*bytes) else {
        return false;
    };
    checksum == crc32fast::hash(&bytes[..44]) && version > 3
}

#[test]
#[ignore = "run once for each new format version"]
fn write_the_sample() {
    let chain = Chain::of_version_3(6, 24);
    let mut machine = Machine::new(&chain, SETTINGS);
    let mut process = machine.run_to(chain.turns.len() - 1);
    process.replica.writer.append(&[Record::Evidence(chain.evidence(3, 0).into())], Some(0)).unwrap();
    process.replica.writer.finish().unwrap();
    copy(&machine.data, &RealDisk::new(&sample(FORMAT_VERSION).join("data")).unwrap());
    copy(&machine.mark, &RealDisk::new(&sample(FORMAT_VERSION).join("keys")).unwrap());
    assert!(machine.recover().amnesia.is_none());
}

#[test]
fn the_sample_of_version_1_opens_from_its_snapshot_and_from_its_genesis() {
    open_the_sample(1, FormatVersion::V1, "9eaf12c03ee114b456778dd8a374b4232140af11db27cb10e4ea85d14cff6422");
}

#[test]
fn the_sample_of_version_2_opens_from_its_snapshot_and_from_its_genesis() {
    open_the_sample(2, FormatVersion::V2, "ac0de0a1f8cee733a5f6ef2247fd96a371eb2864333c49962a57daf4225e9e44");
}

#[test]
fn the_sample_of_version_3_opens_from_its_snapshot_and_from_its_genesis() {
    open_the_sample(3, FormatVersion::V2, "dfb54de5f2e441d9f79b48f20ac3313cfa8f5aae3f89b00e75cff7994aab0300");
}

/// The sample must be of this release's making, or a change of what it stores could pass under the old version.
#[test]
fn the_newest_sample_holds_the_chain_that_this_release_makes() {
    let (chain, (data, mark)) = (Chain::of_version_3(6, 24), disks_of_sample(FORMAT_VERSION));
    let process = Machine { data, mark, ..Machine::new(&chain, SETTINGS) }.start().unwrap();
    let mut machine = Machine::new(&chain, SETTINGS);
    drop(machine.run_to(chain.turns.len() - 1));
    assert_eq!(process.replica.recovered.tip, machine.recover().tip);
}

/// An earlier release takes a new proposal for damage, and cuts the log there. Only its snapshots does it open before
/// it changes anything.
#[test]
fn a_start_shuts_earlier_releases_out_before_it_changes_their_log() {
    for (version, rules) in [(1, FormatVersion::V1), (2, FormatVersion::V2), (3, FormatVersion::V2)] {
        let release = if version < 3 { Rules::Original } else { Rules::Revised };
        let chain = Chain::of_release(release, rules, 6, 24).continued(6);
        let (data, mark) = disks_of_sample(version);
        let old = Machine { data, mark, ..Machine::new(&chain, SETTINGS) };
        let segments = |machine: &Machine| -> Vec<_> {
            machine.files(".log").iter().map(|name| contents(&machine.data, name)).collect()
        };
        for (steps, fails_mark) in (0..40).flat_map(|steps| [(steps, false), (steps, true)]) {
            let mut machine = old.backup();
            if fails_mark { &machine.mark } else { &machine.data }.fail_after(Some(steps));
            drop(machine.start());
            machine.crash(Some(steps));
            let bars = |name: &String| bars_earlier_releases(&contents(&machine.data, name));
            let is_barred = machine.files(".snapshot").iter().any(bars);
            assert!(is_barred || segments(&machine) == segments(&old), "after {steps} steps");

            drop(machine.run_to(usize::MAX));
            let recovered = machine.recover();
            assert_eq!((recovered.amnesia, &recovered.tip), (None, &chain.tip));
            assert!(bars_earlier_releases(&contents(&machine.data, "00000000000000000000.snapshot")));
            assert!(bars_earlier_releases(&contents(&machine.mark, "mark")));
            assert!(
                segments(&machine)[old.files(".log").len()..].iter().all(|its| bars_earlier_releases(its))
            );
        }
    }
}

#[test]
fn no_peers_request_lets_earlier_releases_in_again() {
    let chain = Chain::of_earlier_release(FormatVersion::V2, 6, 24);
    let (data, mark) = disks_of_sample(2);
    let mut machine = Machine { data, mark, ..Machine::new(&chain, SETTINGS) };
    let process = machine.run_to(usize::MAX);
    process.replica.reader.serve(&Request::SnapshotPiece { height: Height(0), number: 0 });
    let bars = |name: &String| bars_earlier_releases(&contents(&machine.data, name));
    assert!(machine.files("00000000000000000000.snapshot").iter().any(bars));
}

fn open_the_sample(version: u32, rules: FormatVersion, tip_hash: &str) {
    let Chain { genesis, accounts, .. } = Chain::new(6, 0);
    let genesis = Genesis { version: rules.0.into(), ..genesis };
    for keeps_snapshots in [true, false] {
        let (data, mark) = disks_of_sample(version);
        let snapshots = data.list().unwrap().into_iter().filter(|name| name.ends_with(".snapshot"));
        snapshots.filter(|_| !keeps_snapshots).for_each(|name| data.remove(&name).unwrap());
        let opening = || {
            assert!(!keeps_snapshots, "the snapshots were passed over");
            accounts.iter().copied()
        };
        let Replica { recovered, reader, .. } =
            open(&Disks::memory(&data, &mark), &genesis, opening, PROTOCOLS, SETTINGS).unwrap();
        let Recovered { epochs, tip, checkpoint, uncertified, evidence, amnesia, standstill, .. } = recovered;
        assert_eq!(standstill, None);
        assert_eq!(tip.header.hash().to_string(), tip_hash);
        assert_eq!((epochs.handoffs().len(), uncertified.len(), evidence.len()), (1, 3, 1));
        assert_eq!((amnesia, checkpoint.unwrap().mark.serial), (None, 85));
        for height in (1..=tip.header.height.0).map(Height) {
            reader.finality(height).unwrap().check(&epochs).unwrap();
        }
    }
}

/// In the version of the last release, and in that of new networks.
fn chains() -> [Chain; 2] {
    [Chain::of_version_3(6, 24), Chain::new(6, 24)]
}

#[test]
fn a_file_of_an_unknown_version_is_refused() {
    chains().iter().for_each(raise_the_version_of_each_file);
}

fn raise_the_version_of_each_file(chain: &Chain) {
    let (original, _) = Machine::at_tip(chain, SETTINGS);
    for name in
        [original.files(".log").pop().unwrap(), original.files(".snapshot").pop().unwrap(), "mark".into()]
    {
        let machine = original.backup();
        let file = if name == "mark" { &machine.mark } else { &machine.data }.open(&name).unwrap().unwrap();
        let mut preamble = file.read(0, 44).unwrap();
        preamble[8..12].copy_from_slice(&(FORMAT_VERSION + 1).to_le_bytes());
        preamble.extend(crc32fast::hash(&preamble).to_le_bytes());
        file.write(0, &preamble).unwrap();
        let refusal = machine.start().err().unwrap().to_string();
        assert!(refusal.contains(&format!("{name} has format version {}", FORMAT_VERSION + 1)), "{refusal}");
    }
}

#[test]
fn any_file_may_be_cut_short_or_overwritten_with_garbage() {
    chains().iter().for_each(spoil_files);
}

fn spoil_files(chain: &Chain) {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (original, _) = Machine::at_tip(chain, SETTINGS);
    for _ in 0..1500 {
        let machine = original.backup();
        let disk = if random.random_ratio(1, 10) { &machine.mark } else { &machine.data };
        let names = disk.list().unwrap();
        let file = disk.open(&names[random.random_range(..names.len())]).unwrap().unwrap();
        let offset = random.random_range(..=file.size().unwrap()) >> random.random_range(0..8);
        let garbage: Vec<u8> = (0..random.random_range(1..600)).map(|_| random.random()).collect();
        if random.random() { file.truncate(offset) } else { file.write(offset, &garbage) }.unwrap();
        let recovered = machine.recover_with_help();
        assert!(recovered.amnesia.is_some() || machine.is_whole(&recovered));
    }
}

#[test]
fn garbage_from_a_peer_gets_at_most_one_bounded_reply() {
    chains().iter().for_each(request_garbage);
}

fn request_garbage(chain: &Chain) {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (machine, process) = Machine::at_tip(chain, SETTINGS);
    let held: u64 = machine.files(".snapshot")[0].trim_end_matches(".snapshot").parse().unwrap();
    for _ in 0..20_000 {
        let number = [0, 1, held, u64::MAX, random.random()][random.random_range(..5usize)];
        let piece = random.random::<u32>() >> random.random_range(0..32);
        let (epoch, sequence) = (EpochNumber(number), Sequence(piece.into()));
        let batches = vec![BatchId { digest: Digest::ZERO, bytes: piece }; 3];
        for request in [
            Request::NewestSnapshot { epoch },
            Request::SnapshotPiece { height: Height(number), number: piece },
            Request::History { epoch, after: sequence, offset: piece / 2 },
            Request::Names { number },
            Request::Resumption { epoch, after: sequence, since: Timestamp(number) },
            Request::Anchor { since: Timestamp(number) },
            Request::Stretch { epoch, after: sequence, gap: Some(Sequence(number)) },
            Request::Batches { epoch, sequence, batches },
        ] {
            let frames = process.replica.reader.serve(&request).frames;
            assert!(frames.len() <= 1 && frames.iter().all(|frame| frame.len() < limits::BATCH_BYTES_MAX));
        }
    }
}
