"""The folder that commands take as `--net`."""

from dataclasses import dataclass, replace
from os import PathLike
from pathlib import Path
from typing import Self

from ._native import Genesis, check_network, load_network


@dataclass(frozen=True)
class Network:
    genesis: Genesis
    addresses: tuple[str, ...]
    """Each validator's client API, as `host:port`. An address that its member has posted comes first."""
    tls_folder: Path | None = None
    """Holds `api-ca.pem`, `client.pem` and `client.key`. Without it, all addresses must be loopback."""
    checkpoint: Path | None = None
    """A file of `switchyard checkpoint`, from which proofs start."""
    observers: tuple[str, ...] = ()
    """The client APIs of observers, each as `host:port`. Reads go to them first."""
    reads_from_validators: bool = True
    """Whether reads go to the validators when the observers fail."""
    roster: Path | None = None
    """The file in which clients keep the addresses and certificates that members have posted."""
    local: int | None = None
    """The validator that is reached at its listed address, whatever it has posted."""
    institution: str | None = None
    """The BIC of the institution for which clients act."""

    def __post_init__(self) -> None:
        check_network(self)

    @classmethod
    def load(cls, folder: str | PathLike[str]) -> Self:
        genesis, addresses, tls_folder, checkpoint, observers, roster, local = load_network(folder)
        return cls(genesis, tuple(addresses), tls_folder, checkpoint, tuple(observers), True, roster, local)

    def through(self, *observers: str) -> Self:
        """Sends every read through `observers`. Only payments then connect to validators."""
        return replace(self, observers=observers, reads_from_validators=False)

    def for_institution(self, bic: str) -> Self:
        """Clients then see only that institution's accounts and lines, as its certificate demands."""
        return replace(self, institution=bic)
