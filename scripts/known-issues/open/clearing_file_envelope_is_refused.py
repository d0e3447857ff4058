"""A message in the envelope of a SEPA clearing file is refused.

As in STEP2's files, `FIToFICstmrCdtTrf` has the envelope's namespace, and its children have ISO's. CONTROL=1 gives it ISO's too.
"""

from iso_bank import FLAGS, A, B, IsoBank, later, listing, original, pacs002, pacs008, said, uetr
from net import CONTROL, Net, expect

with Net(4, *FLAGS, port=7400) as net:
    directory = listing(A, 8080, EUR=0) + listing(B, 8081, EUR=1)
    a, b = (IsoBank(net, member, 8080 + member, directory).start() for member in (0, 1))
    tag, root = uetr(), "FIToFICstmrCdtTrf" if CONTROL else "S2SCTIcf:FIToFICstmrCdtTrf"
    contents = pacs008(A, B, "10.00", tag).split("FIToFICstmrCdtTrf>")[1].removesuffix("</")
    paying = later(
        a.send,
        '<S2SCTIcf:SCTIcfBlkCredTrf xmlns:S2SCTIcf="urn:S2SCTIcf:xsd:$SCTIcfBlkCredTrf">'
        f"<S2SCTIcf:SndgInst>{A}</S2SCTIcf:SndgInst>"
        f'<{root} xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">{contents}</{root}>'
        "</S2SCTIcf:SCTIcfBlkCredTrf>",
    )
    if b.letter(tag, 5):
        b.send(pacs002(B, A, original(tag)))
    expect(paying.result()["status"] == "ACSC", f"it got {said(paying.result())}, {paying.result()['note']}")
