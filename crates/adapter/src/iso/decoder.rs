//! Decodes long messages on a few threads of their own, so that they hold up no other request.

use std::sync::Arc;

use switchyard_iso20022::message::{self, Instruction, Message, Origin};
use switchyard_iso20022::xml::Rules;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::problem::{Kind, Result};

/// A message of up to this length takes less time than its payment, so it is decoded at once.
const SHORT_BYTES_MAX: usize = 16 << 10;

pub struct Decoder {
    threads: Arc<Semaphore>,
}

impl Default for Decoder {
    fn default() -> Self {
        let processors = std::thread::available_parallelism().map_or(1, usize::from);
        Self::with_threads(processors.div_ceil(4))
    }
}

impl Decoder {
    pub fn with_threads(count: usize) -> Self {
        Self { threads: Semaphore::new(count).into() }
    }

    /// The origin is filled in as far as the decoder has come.
    pub async fn decode(
        &self,
        bytes: impl AsRef<[u8]> + Send + 'static,
        rules: Rules,
    ) -> (Origin, Result<Message>) {
        let is_short = bytes.as_ref().len() <= SHORT_BYTES_MAX;
        let decode = move || {
            let mut origin = Origin::default();
            let message = message::decode(bytes.as_ref(), rules, &mut origin);
            (origin, message.map_err(Into::into))
        };
        if is_short {
            return decode();
        }
        let thread = self.threads.clone().acquire_owned().await;
        spawn_blocking(move || (decode(), thread)).await.expect("a task has panicked").0
    }

    /// Decodes a message that one adapter has written for another.
    pub async fn instruction(&self, text: String) -> Result<Instruction> {
        match self.decode(text, Rules::Present).await.1? {
            Message::Payments(mut all) if all.len() == 1 && all[0].require_complete().is_ok() => {
                Ok(all.remove(0))
            }
            _ => Err(Kind::Malformed.because("a delivery has one payment, with its banks and its key")),
        }
    }

    /// Makes sure that whoever reads the copy of `instruction` finds the payment that this adapter has found.
    pub async fn require_faithful(&self, instruction: &Instruction) -> Result<()> {
        match self.instruction(instruction.envelope()).await {
            Ok(copy) if copy == *instruction => Ok(()),
            Ok(_) => {
                Err(Kind::Malformed.because("the payee's adapter would read the transaction differently"))
            }
            Err(problem) => {
                Err(problem.kind.because(format!("the payee's adapter would refuse it: {problem}")))
            }
        }
    }
}
