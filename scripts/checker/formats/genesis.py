"""The genesis, and the keys that follow from it."""

from __future__ import annotations

from formats.basics import H, many, pair_of, string, u8, u16, u32, u64
from kinds import Json, Pair, Parsed


class Genesis:
    """A test network's genesis. Each run of `2 n` accounts, a row, has one account of each member in each of two currencies."""

    def __init__(self, j: Json) -> None:
        self.json = j
        self.n = len(j["members"])
        self.time = j["time"]
        self.test = j["test"]
        self.currencies = j["currencies"]
        model, t = int(j["model"] == "byzantine"), self.test
        validators, operators = (
            [bytes.fromhex(m[key]) for m in j["members"]] for key in ("validator_key", "operator_key")
        )
        self.id = H(
            "genesis",
            u32(j["version"]),
            string(j["name"]),
            u64(j["time"]),
            string(j["protocol"]),
            u8(model),
            many(
                [
                    string(m["name"]) + v + o
                    for m, v, o in zip(j["members"], validators, operators, strict=False)
                ]
            ),
            many([string(c["code"]) + u8(c["exponent"]) + b"\1" + u32(c["issuer"]) for c in self.currencies]),
            u32(0),
            b"\1",
            u64(t["seed"]),
            u32(t["accounts"]),
            u64(t["opening_balance"]),
            b"\1" + u32(t["account_keys"]) if t.get("account_keys") else b"\0",
        )
        self.config = Parsed(
            number=1,
            version=j["version"],
            leavers=[],
            protocol=j["protocol"],
            model=model,
            validators=validators,
            operators=operators,
            members=list(range(self.n)),
            ext={},
            generation=self.id,
            era_first=1,
            era=H("era", self.id, u64(1), u8(model), many(validators), many(operators)),
        )

    def seed(self, kind: int, number: int) -> bytes:
        number = (
            number % self.test["account_keys"]
            if kind == 2 and number < self.test["accounts"] and self.test.get("account_keys")
            else number
        )
        return H("test key", u64(self.test["seed"]), u8(kind), u32(number) if kind == 2 else u16(number))

    def key(self, account: int) -> Pair:
        return pair_of(self.seed(2, account))
