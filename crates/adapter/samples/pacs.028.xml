<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03">
  <FIToFIPmtStsReq>
    <GrpHdr>
      <MsgId>M-3</MsgId>
      <CreDtTm>2027-01-04T09:00:00Z</CreDtTm>
    </GrpHdr>
    <TxInf>
      <OrgnlUETR>5b0e7c1a-3d42-4f6e-9a10-000000000000</OrgnlUETR>
    </TxInf>
  </FIToFIPmtStsReq>
</Document>
