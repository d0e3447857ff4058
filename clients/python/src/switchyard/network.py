"""The folder that commands take as `--net`."""

import re
import ssl
import tomllib
from dataclasses import dataclass
from ipaddress import ip_address
from pathlib import Path
from typing import Any, Self

from .genesis import Genesis

CERTIFICATE = re.compile(r"-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", re.DOTALL)


@dataclass(frozen=True)
class Network:
    genesis: Genesis
    addresses: tuple[str, ...]
    """Each validator's client API, as `host:port`."""
    tls_folder: Path | None = None
    """Holds `api-ca.pem`, `client.pem` and `client.key`. Without it, all addresses must be loopback."""
    checkpoint: Path | None = None
    """A file of `switchyard checkpoint`, from which proofs start."""

    def __post_init__(self) -> None:
        listed, members = len(self.addresses), len(self.genesis.validator_keys)
        if listed != members:
            raise ValueError(f"{listed} validators are listed, and the genesis has {members} members")
        remote = [address for address in self.addresses if not _is_loopback(split_address(address)[0])]
        if self.tls() is None and remote:
            raise ValueError(
                f"{remote[0]} is not loopback, so it needs api-ca.pem, client.pem and client.key"
            )

    @classmethod
    def load(cls, folder: Path) -> Self:
        listed = dict(enumerate(_read_toml(folder / "network.toml")["validators"]))
        if (folder / "local.toml").exists():
            local = _read_toml(folder / "local.toml")
            listed[local["validator"]] = local
        addresses = tuple(validator["api"] for validator in listed.values())
        tls_folder = folder.absolute() if (folder / "api-ca.pem").exists() else None
        checkpoint = folder.absolute() / "checkpoint.json"
        genesis = Genesis.load(folder / "genesis.json")
        return cls(genesis, addresses, tls_folder, checkpoint if checkpoint.exists() else None)

    def tls(self) -> ssl.SSLContext | None:
        """Reads the certificates anew, since a validator's may have been replaced."""
        if self.tls_folder is None:
            return None
        file = self.tls_folder / "api-ca.pem"
        # Of certificates with one subject, only the first may be tried, and a replacement is appended.
        authorities = "\n".join(reversed(CERTIFICATE.findall(file.read_text(encoding="latin-1"))))
        if not authorities:
            raise ValueError(f"{file} holds no PEM certificate")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        context.set_alpn_protocols(["h2"])
        try:
            context.load_verify_locations(cadata=authorities)
            context.load_cert_chain(self.tls_folder / "client.pem", self.tls_folder / "client.key")
        except OSError as error:
            wanted = "api-ca.pem, client.pem and client.key in PEM, with a key that fits the certificate"
            raise ValueError(f"{self.tls_folder} must hold {wanted}: {error}") from error
        return context


def _read_toml(path: Path) -> dict[str, Any]:
    return tomllib.loads(path.read_text(encoding="utf-8-sig"))


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal():
        raise ValueError(f"{address} is not of the form host:port")
    return host.strip("[]"), int(port)


def _is_loopback(host: str) -> bool:
    try:
        return host == "localhost" or ip_address(host).is_loopback
    except ValueError:
        return False
