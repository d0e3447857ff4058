<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10">
  <FIToFIPmtStsRpt>
    <GrpHdr>
      <MsgId>M-2</MsgId>
      <CreDtTm>2027-01-04T09:00:00Z</CreDtTm>
    </GrpHdr>
    <TxInfAndSts>
      <OrgnlUETR>5b0e7c1a-3d42-4f6e-9a10-000000000000</OrgnlUETR>
      <TxSts>ACCP</TxSts>
    </TxInfAndSts>
  </FIToFIPmtStsRpt>
</Document>
