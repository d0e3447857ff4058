<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.029.001.09">
  <RsltnOfInvstgtn>
    <Assgnmt>
      <Id>C-29</Id>
      <Assgnr><Agt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></Agt></Assgnr>
      <Assgne><Agt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></Agt></Assgne>
      <CreDtTm>2027-01-04T11:00:00Z</CreDtTm>
    </Assgnmt>
    <Sts><Conf>RJCR</Conf></Sts>
    <CxlDtls>
      <TxInfAndSts>
        <OrgnlUETR>5b0e7c1a-3d42-4f6e-9a10-000000000000</OrgnlUETR>
        <TxCxlSts>RJCR</TxCxlSts>
        <CxlStsRsnInf><Rsn><Cd>CUST</Cd></Rsn></CxlStsRsnInf>
      </TxInfAndSts>
    </CxlDtls>
  </RsltnOfInvstgtn>
</Document>
