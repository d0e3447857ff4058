//! The elements and codes that decide whether money moves. `docs/reference/iso-elements.md` says what is done with each.
//! An element that is not listed here may be a condition of a later version, or a misspelt one, so it stops the payment.

use crate::fault::{Result, require};
use crate::xml::{Element, namespace_of, text_of};

const ROOT: &str = "GrpHdr CdtTrfTxInf TxInf TxInfAndSts OrgnlGrpInf OrgnlGrpInfAndSts SplmtryData";
const GROUP_HEADER: &str = "MsgId CreDtTm XpryDtTm Authstn BtchBookg NbOfTxs CtrlSum GrpRtr TtlIntrBkSttlmAmt \
    TtlRtrdIntrBkSttlmAmt IntrBkSttlmDt SttlmInf PmtTpInf InstgAgt InstdAgt InitgPty FwdgAgt DbtrAgt CdtrAgt OrgnlBizQry";
const CREDIT_TRANSFER: &str = "PmtId PmtTpInf IntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmIndctn SttlmTmReq \
    AccptncDtTm PoolgAdjstmntDt AddtlDtTm XpryDtTm InstdAmt XchgRate AgrdRate ChrgBr ChrgsInf MndtRltdInf PmtSgntr \
    InstgAgt InstdAgt UltmtDbtr InitgPty Dbtr DbtrAcct DbtrAgt DbtrAgtAcct CdtrAgt CdtrAgtAcct Cdtr CdtrAcct UltmtCdtr \
    InstrForCdtrAgt InstrForNxtAgt Purp RgltryRptg Tax RltdRmtInf RmtInf SplmtryData \
    PrvsInstgAgt PrvsInstgAgtAcct PrvsInstgAgt1 PrvsInstgAgt1Acct PrvsInstgAgt2 PrvsInstgAgt2Acct PrvsInstgAgt3 \
    PrvsInstgAgt3Acct IntrmyAgt1 IntrmyAgt1Acct IntrmyAgt2 IntrmyAgt2Acct IntrmyAgt3 IntrmyAgt3Acct \
    UndrlygCstmrCdtTrf UndrlygFICdtTrf UndrlygAllcn";
const RETURN: &str = "RtrId OrgnlGrpInf OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR OrgnlClrSysRef \
    OrgnlIntrBkSttlmAmt OrgnlIntrBkSttlmDt PmtTpInf RtrdIntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmIndctn SttlmTmReq \
    RtrdInstdAmt XchgRate AgrdRate CompstnAmt ChrgBr ChrgsInf ClrSysRef InstgAgt InstdAgt RtrChain RtrRsnInf OrgnlTxRef \
    SplmtryData";
const ANSWER: &str = "StsId OrgnlGrpInf OrgnlPmtInfId OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR TxSts StsRsnInf \
    ChrgsInf AccptncDtTm PrcgDt FctvIntrBkSttlmDt AcctSvcrRef ClrSysRef CdtSttlmKey InstgAgt InstdAgt OrgnlTxRef SplmtryData";
const GROUP_ANSWER: &str = "OrgnlMsgId NtwkFileNm OrgnlMsgNmId OrgnlCreDtTm FileOrgtr OrgnlNbOfTxs OrgnlCtrlSum GrpSts \
    StsRsnInf NbOfTxsPerSts";
const APPLICATION_HEADER: &str = "CharSet Fr To BizMsgIdr MsgDefIdr BizSvc MktPrctc CreDt BizPrcgDt CpyDplct PssblDplct \
    Prty Sgntr Rltd";

/// The children that an element may have. None if it cannot hold a condition.
fn children_of(name: &str) -> Option<&'static str> {
    Some(match name {
        "AppHdr" => APPLICATION_HEADER,
        "GrpHdr" => GROUP_HEADER,
        "CdtTrfTxInf" => CREDIT_TRANSFER,
        "TxInf" => RETURN,
        "TxInfAndSts" => ANSWER,
        "OrgnlGrpInfAndSts" => GROUP_ANSWER,
        "OrgnlGrpInf" => "OrgnlMsgId OrgnlMsgNmId OrgnlCreDtTm RtrRsnInf",
        // The others name an account or a bank through which the money goes instead.
        "SttlmInf" => "SttlmMtd ClrSys",
        // Its other children give the code of a clearing system, and this network has none.
        "ClrSys" => "Prtry",
        "PmtTpInf" => "InstrPrty ClrChanl SvcLvl LclInstrm CtgyPurp",
        "SttlmTmReq" => "CLSTm TillTm FrTm RjctTm",
        "AddtlDtTm" => "AccptncDtTm PoolgAdjstmntDt XpryDtTm",
        _ => return None,
    })
}

/// Which codes of an element stop a payment.
enum Stops {
    AllBut(&'static [&'static str]),
    Only(&'static [&'static str]),
}

/// Each has a path, and what a code that stops the payment means.
const CODES: [(&str, Stops, &str); 12] = [
    ("SttlmInf/SttlmMtd", Stops::AllBut(&["CLRG"]), "the money goes another way than through this network"),
    ("SttlmInf/ClrSys/Cd", Stops::AllBut(&[]), "the money goes through another system than this network"),
    ("PmtTpInf/ClrChanl", Stops::AllBut(&["RTGS", "RTNS", "MPNS"]), "no money goes between the banks"),
    ("PmtTpInf/SvcLvl/Cd", Stops::Only(&["BKTR"]), "no money goes between the banks"),
    ("PmtTpInf/SvcLvl/Cd", Stops::Only(&["WFSM"]), "it is an advice, whose cover brings the money"),
    ("PmtTpInf/LclInstrm/Prtry", Stops::Only(&["ADV"]), "it is an advice, whose cover brings the money"),
    ("PmtTpInf/CtgyPurp/Cd", Stops::Only(&["DVPM", "RVPM"]), "it only announces a trade"),
    // The first version has the code itself there.
    ("PmtTpInf/CtgyPurp", Stops::Only(&["DVPM", "RVPM"]), "it only announces a trade"),
    ("Authstn/Cd", Stops::AllBut(&["AUTH"]), "it still needs an approval"),
    (
        "GrpRtr",
        Stops::AllBut(&["false", "0"]),
        "it returns a whole message, and not the amounts that it lists",
    ),
    ("OrgnlTxRef/PmtMtd", Stops::AllBut(&["TRF", "TRA"]), "its original is no credit transfer"),
    ("CpyDplct", Stops::AllBut(&[]), "it is a copy, for information only"),
];

/// Requires that the children of a message's `root` are known.
pub fn require_known_parts(root: Element) -> Result<()> {
    known_children(root, ROOT).try_for_each(|child| child.map(drop))
}

/// Requires that nothing in a header, a group or a transaction says that no money is to move.
pub fn require_payable(part: Element) -> Result<()> {
    for (path, stops, meaning) in &CODES {
        each_text(part, path, &mut |code| {
            let is_in = |codes: &[&str]| codes.iter().any(|its| its.eq_ignore_ascii_case(code));
            let is_payable = match stops {
                Stops::AllBut(codes) => is_in(codes),
                Stops::Only(codes) => !is_in(codes),
            };
            require!(is_payable, Unsupported, "{path} is {code:.35}, so {meaning}");
            Ok(())
        })?;
    }
    each_text(part, "BizSvc", &mut |service| {
        let is_advice = service.split('.').any(|word| word.eq_ignore_ascii_case("adv"));
        require!(
            !is_advice,
            Unsupported,
            "BizSvc is {service:.35}, so it is an advice, whose cover brings the money"
        );
        Ok(())
    })?;
    require_known(part)
}

fn require_known(part: Element) -> Result<()> {
    let Some(names) = part.0.and_then(|node| children_of(node.tag_name().name())) else { return Ok(()) };
    known_children(part, names).try_for_each(|child| require_known(child?))
}

/// It passes over those of other namespaces, which are for the payee's bank.
fn known_children<'a>(parent: Element<'a>, names: &'static str) -> impl Iterator<Item = Result<Element<'a>>> {
    parent.0.into_iter().flat_map(move |parent| {
        let own =
            parent.children().filter(move |it| it.is_element() && namespace_of(*it) == namespace_of(parent));
        own.map(move |child| {
            let (outer, name) = (parent.tag_name().name(), child.tag_name().name());
            let is_known = names.split(' ').any(|known| known == name);
            require!(is_known, Unsupported, "the adapter cannot honour {outer:.35}/{name:.35}");
            Ok(Element(Some(child)))
        })
    })
}

/// Visits the text at `path`, under every element that repeats on the way.
pub fn each_text(parent: Element, path: &str, visit: &mut dyn FnMut(&str) -> Result<()>) -> Result<()> {
    match path.split_once('/') {
        Some((first, rest)) => parent.all(first).try_for_each(|child| each_text(child, rest, visit)),
        None => parent.all(path).filter_map(|leaf| leaf.0).try_for_each(|leaf| visit(text_of(leaf).trim())),
    }
}
