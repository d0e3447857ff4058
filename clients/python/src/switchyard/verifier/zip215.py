"""Ed25519 verification by the validators' rules. It handles public values only."""

from hashlib import sha512

PRIME = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, PRIME) % PRIME
IDENTITY = (0, 1)
BASE_ENCODING = b"\x58" + b"\x66" * 31

Point = tuple[int, int]


def verifies(key: bytes, signed: bytes, signature: bytes) -> bool:
    base, a, r = _decode(BASE_ENCODING), _decode(key), _decode(signature[:32])
    s = int.from_bytes(signature[32:], "little")
    if base is None or a is None or r is None or s >= ORDER:
        return False
    k = int.from_bytes(sha512(signature[:32] + key + signed).digest(), "little") % ORDER
    return _multiply(8 * s, base) == _multiply(8, _add(r, _multiply(k, a)))


def _decode(encoding: bytes) -> Point | None:
    """Accepts encodings that are not canonical."""
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, PRIME) % PRIME
    root = pow(square, (PRIME + 3) // 8, PRIME)
    for x in (root, root * pow(2, (PRIME - 1) // 4, PRIME) % PRIME):
        if x * x % PRIME == square:
            return (x if x % 2 == sign else -x % PRIME, y % PRIME)
    return None


def _add(p: Point, q: Point) -> Point:
    product = D * p[0] * q[0] * p[1] * q[1] % PRIME
    x = (p[0] * q[1] + q[0] * p[1]) * pow(1 + product, -1, PRIME)
    y = (p[1] * q[1] + p[0] * q[0]) * pow(1 - product, -1, PRIME)
    return (x % PRIME, y % PRIME)


def _multiply(scalar: int, point: Point) -> Point:
    result = IDENTITY
    for bit in f"{scalar:b}":
        result = _add(result, result)
        if bit == "1":
            result = _add(result, point)
    return result
