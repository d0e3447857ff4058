//! A database's writer for changes that need nothing but to be stored.

use std::sync::mpsc;

use rusqlite::Transaction;
use tokio::sync::{oneshot, watch};

use super::Database;
use crate::problem::{Problem, Result};

type Reply = oneshot::Sender<Result<()>>;

pub struct Writer<T> {
    queue: mpsc::Sender<(T, Reply)>,
    pub commits: watch::Receiver<()>,
}

impl<T: Send + 'static> Writer<T> {
    /// `apply` gets the changes that share a commit, of which there is at least one.
    pub fn start(
        name: &str,
        mut database: Database,
        mut apply: impl FnMut(&Transaction, &[T]) -> rusqlite::Result<()> + Send + 'static,
    ) -> Self {
        let (committed, commits) = watch::channel(());
        let queue = super::group_commit(name, move |items: Vec<(T, Reply)>| {
            let (changes, replies): (Vec<_>, Vec<_>) = items.into_iter().unzip();
            let stored = database.write(|transaction| apply(transaction, &changes)).map_err(Problem::from);
            committed.send_replace(());
            replies.into_iter().for_each(|reply| drop(reply.send(stored.clone())));
        });
        Self { queue, commits }
    }

    /// Returns once the change has been committed.
    pub async fn write(&self, change: T) -> Result<()> {
        let (reply, stored) = oneshot::channel();
        self.queue.send((change, reply)).ok();
        stored.await.expect("the writer runs as long as the adapter")
    }
}
