//! A key file holds an Ed25519 seed in hexadecimal or the URI of a key in a device, and is not for other users to read.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use switchyard_types::SecretKey;

use crate::DeviceUri;
use crate::file::{FileError, Placement, read_text, write_file};

/// Writes a new random key. Never replaces a file.
pub fn generate(path: &Path) -> Result<SecretKey, FileError> {
    let seed = rand::random();
    write(path, &seed).map(|()| SecretKey::from_seed(&seed))
}

/// Never replaces a file.
pub fn write(path: &Path, seed: &[u8; 32]) -> Result<(), FileError> {
    write_file(path, hex::encode(seed) + "\n", Placement::Secret)
}

pub fn read(path: &Path) -> Result<SecretKey, FileError> {
    read_seed(path).map(|seed| SecretKey::from_seed(&seed))
}

/// For the keys that cannot be in a device.
pub fn read_seed(path: &Path) -> Result<[u8; 32], FileError> {
    match KeySource::read(Path::new(""), path)? {
        KeySource::Seed(seed) => Ok(seed),
        KeySource::Device(_) => Err(FileError::new(
            path,
            "this key must be a file: only the keys of operators, issuers and accounts can be in a device",
        )),
    }
}

pub enum KeySource {
    Seed([u8; 32]),
    Device(DeviceUri),
}

impl KeySource {
    /// `key` is a URI, or the path of a key file from `folder`.
    pub fn read(folder: &Path, key: &Path) -> Result<Self, FileError> {
        let device = |uri: &str, folder: &Path, shown: &Path| {
            DeviceUri::parse(uri, folder).map(Self::Device).map_err(|reason| FileError::new(shown, reason))
        };
        let (name, path) = (key.to_string_lossy(), &folder.join(key));
        if DeviceUri::is_one(&name) {
            return device(&name, folder, Path::new("pkcs11"));
        }
        let text = read_text(path)?;
        let text = text.trim();
        if DeviceUri::is_one(text) {
            // Whoever can change the URI can have any library loaded.
            require_private(path)?;
            return device(text, path.parent().unwrap_or(folder), path);
        }
        let seed = hex::FromHex::from_hex(text).map_err(|_| {
            FileError::new(path, "not a key file, which holds 64 hexadecimal digits or a PKCS#11 URI")
        })?;
        require_private(path).map(|()| Self::Seed(seed))
    }
}

pub(crate) fn require_private(path: &Path) -> Result<(), FileError> {
    let mode = fs::metadata(path).map_err(|error| FileError::new(path, error))?.permissions().mode();
    // Kubernetes mounts a secret read-only, owned by root, and lets the pod read it through a group.
    if mode & 0o077 != 0 && mode & 0o777 != 0o440 {
        return Err(FileError::new(path, "other users can read or change this key: run `chmod 600` on it"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_read_back_and_never_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        let key = generate(&path).unwrap();
        assert!(generate(&path).is_err());
        assert_eq!(read(&path).unwrap().public_key(), key.public_key());
    }

    #[test]
    fn a_key_that_others_can_read_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        generate(&path).unwrap();
        for mode in [0o640, 0o460, 0o444, 0o604] {
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
            assert!(read_seed(&path).unwrap_err().reason.contains("chmod 600"));
        }
    }

    #[test]
    fn a_key_that_is_mounted_read_only_for_a_group_is_read() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        write(&path, &[7; 32]).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o440)).unwrap();
        assert_eq!(read_seed(&path).unwrap(), [7; 32]);
    }
}
