//! A record on disk: a tag, the [`Setup`] and then [`Event`]s, all in Borsh.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter};
use std::path::Path;
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use switchyard_types::Time;

use super::{Event, IncidentKind, Record, Setup, Span};

const TAG: [u8; 16] = *b"switchyard drill";
const VERSION: u32 = 4;
const BUFFER_BYTES: usize = 1 << 20;

/// Writes on a thread of its own, so that a slow disk delays no client.
pub struct Recorder {
    origin: Instant,
    /// None ends the file.
    events: mpsc::Sender<Option<Event>>,
    writer: Mutex<Option<JoinHandle<io::Result<()>>>>,
}

impl Recorder {
    pub fn create(path: &Path, setup: &Setup) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, file);
        (TAG, VERSION, setup).serialize(&mut file)?;
        let (events, queue) = mpsc::channel::<Option<Event>>();
        let writer = std::thread::spawn(move || {
            queue.iter().map_while(|event| event).try_for_each(|event| event.serialize(&mut file))?;
            io::Write::flush(&mut file)
        });
        Ok(Self { origin: Instant::now(), events, writer: Mutex::new(Some(writer)) })
    }

    pub fn time_of(&self, instant: Instant) -> Time {
        Time(0) + (instant - self.origin)
    }

    pub fn now(&self) -> Time {
        self.time_of(Instant::now())
    }

    pub fn since(&self, began: Time) -> Span {
        Span { began, ended: self.now() }
    }

    /// A failure to write is reported by [`Self::finish`].
    pub fn note(&self, event: Event) {
        self.events.send(Some(event)).ok();
    }

    /// Later events are dropped.
    pub fn finish(&self) -> anyhow::Result<()> {
        self.events.send(None).ok();
        let writer = self.writer.lock().take().expect("a record is finished once");
        writer.join().expect("the writer does not panic").context("cannot write the record")
    }
}

impl Record {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || Self::read(BufReader::with_capacity(BUFFER_BYTES, File::open(path)?));
        read().with_context(|| format!("cannot read the record {}", path.display()))
    }

    fn read(mut file: impl BufRead) -> anyhow::Result<Self> {
        let (tag, version) = <([u8; 16], u32)>::deserialize_reader(&mut file)?;
        ensure!(tag == TAG, "it is not a drill's record");
        ensure!(version == VERSION, "its version is {version}, and this release reads version {VERSION}");
        let mut record = Self::empty(Setup::deserialize_reader(&mut file)?);
        while !file.fill_buf()?.is_empty() {
            match Event::deserialize_reader(&mut file)? {
                Event::Write(write) => record.writes.push(write),
                Event::Read(read) => record.reads.push(read),
                Event::Finality(finality) => record.finalities.push(finality),
                Event::Block(sighting) => record.blocks.push(sighting),
                Event::History(history) => record.histories.push(history),
                Event::Sample(sample) => record.samples.push(sample),
                Event::Call(call) => record.calls.push(call),
                Event::Incident(incident) => {
                    if let IncidentKind::Recovered { undoes_after: Some(kept), .. } = incident.kind {
                        record.blocks.truncate(kept.0 as usize);
                    }
                    record.incidents.push(incident)
                }
                Event::End(end) => record.end = Some(end),
            }
        }
        Ok(record)
    }

    fn empty(setup: Setup) -> Self {
        Self {
            setup,
            writes: Vec::new(),
            reads: Vec::new(),
            calls: Vec::new(),
            finalities: Vec::new(),
            blocks: Vec::new(),
            histories: Vec::new(),
            samples: Vec::new(),
            incidents: Vec::new(),
            end: None,
        }
    }
}
