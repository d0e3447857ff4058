"""The folder that commands take as `--net`."""

import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import grpc

from .genesis import Genesis


@dataclass(frozen=True)
class Network:
    genesis: Genesis
    addresses: tuple[str, ...]
    """Each validator's client API, as `host:port`."""
    credentials: grpc.ChannelCredentials | None = None

    @classmethod
    def load(cls, folder: Path) -> Self:
        validators = tomllib.loads((folder / "network.toml").read_text(encoding="utf-8"))["validators"]
        credentials = None
        if (folder / "api-ca.pem").exists():
            files = ("api-ca.pem", "client.key", "client.pem")
            credentials = grpc.ssl_channel_credentials(*((folder / file).read_bytes() for file in files))
        addresses = tuple(validator["api"] for validator in validators)
        return cls(Genesis.load(folder / "genesis.json"), addresses, credentials)

    def channel(self, validator: int) -> grpc.Channel:
        if self.credentials is None:
            return grpc.insecure_channel(self.addresses[validator])
        return grpc.secure_channel(self.addresses[validator], self.credentials)
