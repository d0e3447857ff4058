"""The Merkle mountain range by which a header commits to all earlier ones."""

from collections.abc import Sequence

from .chain import Header
from .crypto import digest
from .encoding import Reader, decode

PARENT_PATH_EXTENSION = 2


def descends_from(anchor: Header, header: Header, ancestry: Sequence[bytes]) -> bool:
    if header.height >= anchor.height or PARENT_PATH_EXTENSION not in anchor.extensions:
        return False
    levels = (header.height ^ anchor.height).bit_length() - 1
    newer_peaks = (anchor.height % 2**levels).bit_count()
    lie_left = [bool(header.height >> level & 1) for level in range(levels)] + [True] + [False] * newer_peaks
    if len(ancestry) != len(lie_left):
        return False
    node = header.hash
    for sibling, lies_left in zip(ancestry, lie_left, strict=True):
        node = digest("ancestry node", sibling + node if lies_left else node + sibling)
    return node == _root(anchor)


def _root(header: Header) -> bytes:
    node, path = header.parent, header.extensions[PARENT_PATH_EXTENSION]
    for sibling in decode(path, lambda reader: (*reader.listed(Reader.digest), reader.digest())):
        node = digest("ancestry node", sibling + node)
    return node
