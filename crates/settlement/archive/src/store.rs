//! A folder or an S3 bucket, in which objects can be created, read and listed, but never replaced or removed.

use std::collections::BTreeMap;
use std::fs::DirEntry;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    ClientConfigKey, Error, GetResult, GetResultPayload, ListResult, ObjectMeta, ObjectStore, PutMode,
    RetryConfig,
};
use tokio::runtime::{Builder, Runtime};

use crate::ArchiveError;
use crate::landmark::Landmark;

const RETRIES_MAX: usize = 4;
const RETRYING_MAX: Duration = Duration::from_secs(30);
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// The slowest uplink to a bucket that an archiver can use, which is 1 Mbit/s.
const BYTES_A_SECOND_MIN: usize = 125_000;
/// An upload may get only its share of the uplink, beside the blocks that are read back.
const UPLINK_SHARERS: usize = 3;
/// A bucket lists so many names at once.
const NAMES_PER_PAGE: usize = 1_000;
const THREADS: usize = 4;

/// It is apart from any runtime of the caller's, so that a store which hangs holds up nothing else.
static RUNTIME: LazyLock<std::io::Result<Runtime>> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(THREADS).thread_name("archive-io").enable_all().build()
});

#[derive(Clone)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
    /// The same store. The library cannot tell a slow upload from silence, so this one leaves the time limit to the caller.
    uploads: Arc<dyn ObjectStore>,
    received: Arc<AtomicU64>,
    prefix: Path,
    folder: Option<PathBuf>,
    pub(crate) landmark: Option<Arc<Landmark>>,
}

fn unreachable(reason: impl ToString) -> ArchiveError {
    ArchiveError::Unreachable(reason.to_string())
}

fn name_of(folder: &str, path: &Path) -> String {
    format!("{folder}/{}", path.filename().unwrap_or_default())
}

/// Those in a folder's archive whose names an archiver could have chosen. The library would fail the whole list for one
/// name that it cannot take.
fn files_in(root: &std::path::Path, folder: &str) -> Result<Vec<(String, DirEntry)>, ArchiveError> {
    require_folder(root)?;
    let files = match std::fs::read_dir(root.join(folder)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Vec::new(),
        files => files.and_then(Iterator::collect).map_err(unreachable)?,
    };
    let is_plain = |name: &String| name.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '-');
    Ok(files
        .into_iter()
        .filter_map(|file| Some((file.file_name().into_string().ok().filter(is_plain)?, file)))
        .collect())
}

/// A disk that has been taken away must not pass for an empty archive.
fn require_folder(root: &std::path::Path) -> Result<(), ArchiveError> {
    root.is_dir().then_some(()).ok_or_else(|| unreachable(format!("there is no folder {}", root.display())))
}

impl Store {
    /// `url` is a folder's path, `file://PATH` or `s3://BUCKET/PREFIX`. Nothing is read yet.
    pub fn at(url: &str) -> Result<Self, ArchiveError> {
        let store = match url.split_once("://") {
            None => Self::in_folder(url),
            Some(("file", path)) => Self::in_folder(path),
            Some(("s3", place)) => Self::in_bucket(place.split_once('/').unwrap_or((place, ""))),
            Some(_) => Err("give a folder, or s3://BUCKET/PREFIX".into()),
        };
        store.map_err(|reason| ArchiveError::Address { url: url.into(), reason: reason.to_string() })
    }

    fn in_folder(path: &str) -> Result<Self, Box<dyn std::error::Error>> {
        let mut folder = PathBuf::new();
        // An object's name cannot hold `..`, and the folder itself may be out of reach just now.
        for part in std::path::absolute(path)?.components() {
            folder.push(part);
            if part == std::path::Component::ParentDir {
                folder = folder.canonicalize()?;
            }
        }
        let objects = Arc::new(LocalFileSystem::new().with_fsync(true));
        Ok(Self {
            uploads: objects.clone(),
            received: Arc::default(),
            objects,
            prefix: Path::from_absolute_path(&folder)?,
            folder: Some(folder),
            landmark: None,
        })
    }

    fn in_bucket((bucket, prefix): (&str, &str)) -> Result<Self, Box<dyn std::error::Error>> {
        let builder = AmazonS3Builder::from_env();
        // Without keys the library would ask a cloud's metadata address for the machine's own rights.
        let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
        if keys.iter().any(|key| builder.get_config_value(key).is_none()) {
            return Err("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY".into());
        }
        let is_allowed = |letter: char| letter.is_ascii_alphanumeric() || "-._".contains(letter);
        if bucket.is_empty() || !bucket.chars().all(is_allowed) {
            return Err("that is no name of a bucket".into());
        }
        #[allow(deprecated, reason = "the whole program has one TLS stack")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let retry =
            RetryConfig { max_retries: RETRIES_MAX, retry_timeout: RETRYING_MAX, ..Default::default() };
        let builder = builder
            .with_bucket_name(bucket)
            .with_retry(retry)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day");
        let silence = format!("{}s", SILENCE_MAX.as_secs());
        let reads =
            builder.clone().with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), silence);
        Ok(Self {
            objects: Arc::new(reads.build()?),
            uploads: Arc::new(builder.build()?),
            received: Arc::default(),
            prefix: Path::parse(prefix)?,
            folder: None,
            landmark: None,
        })
    }

    /// Adds the bytes of a bucket's objects to `received` as they arrive.
    pub fn counted_in(self, received: Arc<AtomicU64>) -> Self {
        Self { received, ..self }
    }

    /// Keeps a record of the archive's end in `file`, and refuses an archive that falls short of that record.
    pub fn remembered_in(self, file: PathBuf) -> Self {
        Self { landmark: Some(Landmark::new(file).into()), ..self }
    }

    /// Makes the folder of a new archive, if the store is one and only its last part is missing.
    pub fn make_folder(&self) {
        let is_new = self.landmark.as_ref().is_none_or(|landmark| !landmark.exists());
        self.folder.iter().filter(|_| is_new).for_each(|folder| _ = std::fs::create_dir(folder));
    }

    pub(crate) fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    fn call<T: Send + 'static, Call: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        name: &str,
        call: impl FnOnce(Arc<dyn ObjectStore>, Path) -> Call,
    ) -> Result<T, ArchiveError> {
        self.folder.as_deref().map_or(Ok(()), require_folder)?;
        let path = self.prefix.parts().chain(name.split('/').map(Into::into)).collect();
        let (call, (done, answer)) = (call(self.objects.clone(), path), std::sync::mpsc::channel());
        RUNTIME.as_ref().map_err(unreachable)?.spawn(async move { done.send(call.await).ok() });
        answer.recv().map_err(unreachable)?.map_err(unreachable)
    }

    /// None if it is missing. An object of over `bytes_max` comes back empty.
    pub(crate) fn get(&self, name: &str, bytes_max: u64) -> Result<Option<Bytes>, ArchiveError> {
        let received = self.received.clone();
        self.call(name, async move |objects, path| match objects.get_opts(&path, Default::default()).await {
            Err(Error::NotFound { .. }) => Ok(None),
            Ok(found) if found.meta.size > bytes_max => Ok(Some(Bytes::new())),
            Ok(GetResult { payload: GetResultPayload::Stream(mut parts), .. }) => {
                let mut bytes = Vec::new();
                while let Some(part) = parts.try_next().await? {
                    received.fetch_add(part.len() as u64, Ordering::Relaxed);
                    bytes.extend_from_slice(&part);
                }
                Ok(Some(bytes.into()))
            }
            found => found?.bytes().await.map(Some),
        })
    }

    /// The object appears whole and durable, or not at all. False if the name is taken.
    pub(crate) fn create(&self, name: &str, bytes: Bytes) -> Result<bool, ArchiveError> {
        let sending = Duration::from_secs((UPLINK_SHARERS * bytes.len() / BYTES_A_SECOND_MIN) as u64);
        let (uploads, limit) = (self.uploads.clone(), SILENCE_MAX + sending);
        let is_created = self.call(name, async move |_, path| {
            match tokio::time::timeout(limit, uploads.put_opts(&path, bytes.into(), PutMode::Create.into()))
                .await
            {
                Err(_) => Ok(None),
                Ok(Err(Error::AlreadyExists { .. })) => Ok(Some(false)),
                Ok(result) => result.map(|_| Some(true)),
            }
        })?;
        is_created.ok_or_else(|| unreachable(format!("it has not taken {name} within {} s", limit.as_secs())))
    }

    /// The objects in `folder` itself, by their names.
    pub(crate) fn objects_in(&self, folder: &str) -> Result<BTreeMap<String, ObjectMeta>, ArchiveError> {
        let listed = self.list(folder)?.objects.into_iter();
        Ok(listed.map(|object| (name_of(folder, &object.location), object)).collect())
    }

    pub(crate) fn folders_in(&self, folder: &str) -> Result<Vec<String>, ArchiveError> {
        Ok(self.list(folder)?.common_prefixes.iter().map(|path| name_of(folder, path)).collect())
    }

    /// The first few names within `folder` that come after `start` in the alphabet, in that order. If there may be more,
    /// it also gives the `start` for those.
    pub(crate) fn names_after(
        &self,
        folder: &str,
        start: String,
    ) -> Result<(Vec<String>, Option<String>), ArchiveError> {
        if let Some(root) = &self.folder {
            let mut names = Vec::from_iter(
                files_in(root, folder)?.into_iter().map(|its| its.0).filter(|name| *name > start),
            );
            names.sort();
            return Ok((names, None));
        }
        let names: Vec<String> = self.call(folder, async move |objects, path| {
            let start = Path::parse(format!("{path}/{start}"))?;
            let within = |object: ObjectMeta| {
                object.location.as_ref().get(path.as_ref().len() + 1..).unwrap_or("").into()
            };
            objects
                .list_with_offset(Some(&path), &start)
                .take(NAMES_PER_PAGE)
                .map_ok(within)
                .try_collect()
                .await
        })?;
        let rest = names.get(NAMES_PER_PAGE - 1).cloned();
        Ok((names, rest))
    }

    fn list(&self, folder: &str) -> Result<ListResult, ArchiveError> {
        let mut listed =
            ListResult { common_prefixes: Vec::new(), objects: Vec::new(), extensions: Default::default() };
        let Some(root) = &self.folder else {
            return self.call(folder, async |objects, path| objects.list_with_delimiter(Some(&path)).await);
        };
        for (name, file) in files_in(root, folder)? {
            let (location, about) = match std::fs::metadata(file.path()) {
                Ok(about) => (Path::from(name), about),
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                Err(error) => return Err(unreachable(error)),
            };
            if about.is_dir() {
                listed.common_prefixes.push(location);
            } else {
                let (last_modified, e_tag) =
                    (about.modified().map_err(unreachable)?.into(), Some(about.ino().to_string()));
                listed.objects.push(ObjectMeta {
                    location,
                    last_modified,
                    size: about.len(),
                    e_tag,
                    version: None,
                });
            }
        }
        Ok(listed)
    }

    /// The last name under `folder`, in the order of the alphabet, that `is_wanted`.
    pub(crate) fn last_in(
        &self,
        folder: &str,
        is_wanted: &impl Fn(&str) -> bool,
    ) -> Result<Option<String>, ArchiveError> {
        let listed = self.list(folder)?;
        let name_of = |path: &Path| name_of(folder, path);
        let mut folders = Vec::from_iter(listed.common_prefixes.iter().map(name_of));
        folders.sort();
        let mut inner = folders.iter().rev().filter_map(|inner| self.last_in(inner, is_wanted).transpose());
        let own = listed.objects.iter().map(|object| name_of(&object.location));
        Ok(own.filter(|name| is_wanted(name)).max().max(inner.next().transpose()?))
    }
}
