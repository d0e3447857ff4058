"""The pure verifier gives the published proofs of freshness their verdicts."""

from contextlib import nullcontext

import pytest
from vectors import Case, vectors

from switchyard.verifier import Epochs, Genesis, ProofError, check_latest, check_standing
from switchyard.verifier.chain import Handoff
from switchyard.verifier.encoding import decode

CASES = [{**network, **case} for network in vectors("freshness") for case in network["cases"]]


def arguments(case: Case) -> tuple[Genesis, Epochs, bytes, bytes]:
    genesis = Genesis(case["genesis"])
    epochs = Epochs(genesis)
    for handoff in case["handoffs"]:
        epochs.extend(decode(bytes.fromhex(handoff), Handoff.read))
    return genesis, epochs, bytes.fromhex(case["nonce"]), bytes.fromhex(case["proof"])


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["about"])
def test_a_proof_shows_what_is_published(case: Case) -> None:
    given = arguments(case)
    with nullcontext() if case["stands"] else pytest.raises(ProofError):
        check_standing(*given)
    with nullcontext() if case["is_latest"] else pytest.raises(ProofError):
        check_latest(*given, bytes.fromhex(case["header"]))


def test_a_proof_that_is_cut_short_or_has_a_byte_changed_shows_nothing() -> None:
    genesis, epochs, nonce, proof = arguments(CASES[0])
    # A bad signature is slow to refuse, so this takes every seventh byte.
    for place, byte in list(enumerate(proof))[::7]:
        for spoilt in proof[:place], proof[:place] + bytes([byte ^ 1]) + proof[place + 1 :]:
            with pytest.raises(ProofError):
                check_standing(genesis, epochs, nonce, spoilt)
