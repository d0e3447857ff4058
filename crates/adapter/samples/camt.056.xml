<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08">
  <FIToFIPmtCxlReq>
    <Assgnmt>
      <Id>C-56</Id>
      <Assgnr><Agt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></Agt></Assgnr>
      <Assgne><Agt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></Agt></Assgne>
      <CreDtTm>2027-01-04T10:00:00Z</CreDtTm>
    </Assgnmt>
    <Undrlyg>
      <TxInf>
        <CxlId>X-1</CxlId>
        <OrgnlUETR>5b0e7c1a-3d42-4f6e-9a10-000000000000</OrgnlUETR>
        <OrgnlIntrBkSttlmAmt Ccy="EUR">10.50</OrgnlIntrBkSttlmAmt>
        <CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn></CxlRsnInf>
      </TxInf>
    </Undrlyg>
  </FIToFIPmtCxlReq>
</Document>
