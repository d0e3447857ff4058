"""The folder that commands take as `--net`."""

from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Self

from ._native import Genesis, check_network, load_network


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
        check_network(self)

    @classmethod
    def load(cls, folder: str | PathLike[str]) -> Self:
        genesis, addresses, tls_folder, checkpoint = load_network(folder)
        return cls(genesis, tuple(addresses), tls_folder, checkpoint)
