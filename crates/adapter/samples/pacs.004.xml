<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10">
  <PmtRtr>
    <GrpHdr>
      <MsgId>M-4</MsgId>
      <CreDtTm>2027-01-04T09:00:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <TxInf>
      <RtrId>R-1</RtrId>
      <OrgnlUETR>5b0e7c1a-3d42-4f6e-9a10-000000000000</OrgnlUETR>
      <RtrdIntrBkSttlmAmt Ccy="EUR">10.50</RtrdIntrBkSttlmAmt>
      <InstgAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></InstgAgt>
      <InstdAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></InstdAgt>
      <RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf>
    </TxInf>
  </PmtRtr>
</Document>
