"""The folder that commands take as `--net`."""

import re
import tomllib
from dataclasses import dataclass
from ipaddress import ip_address
from pathlib import Path
from typing import Self

import grpc

from .genesis import Genesis

REPLY_BYTES_MAX = 64 << 20
# A new channel must not inherit the pause that gRPC makes, of up to two minutes, between attempts to connect.
OPTIONS = (("grpc.use_local_subchannel_pool", 1), ("grpc.max_receive_message_length", REPLY_BYTES_MAX))
CERTIFICATE = re.compile(rb"-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", re.DOTALL)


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
        if self.tls_folder is not None:
            _credentials(self.tls_folder)
        elif remote := next((address for address in self.addresses if not _is_loopback(address)), None):
            raise ValueError(f"{remote} is not loopback, so it needs api-ca.pem, client.pem and client.key")

    @classmethod
    def load(cls, folder: Path) -> Self:
        validators = tomllib.loads((folder / "network.toml").read_text(encoding="utf-8-sig"))["validators"]
        addresses = tuple(validator["api"] for validator in validators)
        tls_folder = folder.absolute() if (folder / "api-ca.pem").exists() else None
        checkpoint = folder.absolute() / "checkpoint.json"
        genesis = Genesis.load(folder / "genesis.json")
        return cls(genesis, addresses, tls_folder, checkpoint if checkpoint.exists() else None)

    def channel(self, validator: int) -> grpc.Channel:
        """Reads the certificates anew, since a validator's may have been replaced."""
        address = self.addresses[validator]
        if self.tls_folder is None:
            # A proxy would carry the plain text off this machine.
            return grpc.insecure_channel(address, [*OPTIONS, ("grpc.enable_http_proxy", 0)])
        return grpc.secure_channel(address, _credentials(self.tls_folder), OPTIONS)


def _credentials(folder: Path) -> grpc.ChannelCredentials:
    # Of certificates with one subject, gRPC tries only the first, and a replacement is appended.
    authorities = b"\n".join(reversed(CERTIFICATE.findall((folder / "api-ca.pem").read_bytes())))
    if not authorities:
        raise ValueError(f"{folder / 'api-ca.pem'} holds no PEM certificate")
    key, certificate = (folder / "client.key").read_bytes(), (folder / "client.pem").read_bytes()
    return grpc.ssl_channel_credentials(authorities, key, certificate)


def _is_loopback(address: str) -> bool:
    host = address.rpartition(":")[0].strip("[]")
    try:
        return host == "localhost" or ip_address(host).is_loopback
    except ValueError:
        return False
