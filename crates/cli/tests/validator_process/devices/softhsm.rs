//! A SoftHSM token in a folder, and commands that can reach it.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use rustix::fs::{FlockOperation, fcntl_lock};
use switchyard_client::{Placement, write_file};

use crate::fixture::{Folder, Ran};

const MODULE: &str = "/usr/lib/softhsm/libsofthsm2.so";
pub const PIN: &str = "the-right-pin";

pub struct Hsm(pub Folder);

pub fn uri(key: &str) -> String {
    format!("pkcs11:token=bank;object={key}?module-path={MODULE}")
}

impl Hsm {
    pub fn new() -> Self {
        let hsm = Self(Folder::new());
        fs::create_dir(hsm.0.path("tokens")).unwrap();
        hsm.0.write("softhsm.conf", &format!("directories.tokendir = {}\n", hsm.0.path("tokens").display()));
        hsm.write_secret("pin", PIN);
        hsm.tool("--init-token --label bank --so-pin env:PIN");
        hsm.tool("--init-pin --login --so-pin env:PIN --pin env:PIN");
        hsm
    }

    pub fn write_secret(&self, name: &str, text: &str) {
        write_file(&self.0.path(name), format!("{text}\n"), Placement::ReplaceSecret).unwrap();
    }

    pub fn tool(&self, line: &str) {
        let mut tool = Command::new("pkcs11-tool");
        tool.args(["--module", MODULE]).args(line.split(' ')).env("PIN", PIN);
        let output = tool.env("SOFTHSM2_CONF", self.0.path("softhsm.conf")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    pub fn generate(&self, name: &str, id: u8) {
        self.tool(&format!(
            "--pin env:PIN --keypairgen --key-type EC:edwards25519 --label {name} --id {id:02x}"
        ));
    }

    /// Makes a key in the token, and NAME.key that points to it. Returns the public key.
    pub fn new_key(&self, name: &str) -> String {
        self.generate(name, 1);
        self.write_secret(&format!("{name}.key"), &format!("{}&pin-source=pin", uri(name)));
        self.run(&format!("keygen --show {name}.key")).done()["public_key"].as_str().unwrap().into()
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = self.0.command(line);
        command.env("SOFTHSM2_CONF", self.0.path("softhsm.conf")).env("SWITCHYARD_NET", "validator-3/client");
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        finish(&mut self.command(line))
    }

    fn token(&self) -> PathBuf {
        fs::read_dir(self.0.path("tokens")).unwrap().next().unwrap().unwrap().path()
    }

    /// SoftHSM locks its files for each call, so it hangs until these are dropped.
    pub fn hang(&self) -> Vec<File> {
        let open = |path| File::options().write(true).open(path).unwrap();
        let files = fs::read_dir(self.token()).unwrap().map(|entry| open(entry.unwrap().path()));
        files.inspect(|file| fcntl_lock(file, FlockOperation::LockExclusive).unwrap()).collect()
    }

    pub fn while_unplugged(&self, work: impl FnOnce()) {
        let (token, drawer) = (self.token(), self.0.path("drawer"));
        fs::rename(&token, &drawer).unwrap();
        work();
        fs::rename(drawer, token).unwrap();
    }
}

pub fn finish(command: &mut Command) -> Ran {
    let output = command.arg("--json").stdin(Stdio::null()).output().unwrap();
    let printed = String::from_utf8([&output.stdout[..], &output.stderr].concat()).unwrap();
    assert!(!printed.contains(PIN), "{printed}");
    Ran {
        exit: output.status.code().expect(&printed),
        json: serde_json::from_slice(&output.stdout).expect(&printed),
    }
}
