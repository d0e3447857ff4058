<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08">
  <FICdtTrf>
    <GrpHdr>
      <MsgId>M-5</MsgId>
      <CreDtTm>2027-01-04T09:00:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>FUNDING-1</EndToEndId><UETR>5b0e7c1a-3d42-4f6e-9a19-000000000000</UETR></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">10.50</IntrBkSttlmAmt>
      <Dbtr><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></Dbtr>
      <Cdtr><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></Cdtr>
    </CdtTrfTxInf>
  </FICdtTrf>
</Document>
