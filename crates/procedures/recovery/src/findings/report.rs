//! The findings in words.
//!
//! `propose` and `show` print what is known before anybody signs:
//!
//! | Line | Meaning |
//! |---|---|
//! | `proved` | This is the highest block whose certificate some validator has shown. The decision keeps it. |
//! | `sealed` | Validators say that they have sealed these later blocks. Their certificates may have been on the lost disks, so clients may hold receipts. A decision without a rollback keeps the first that is listed. |
//! | `not final` | The rollback gives up these sealed blocks, since nothing proves that they were final. |
//! | `own disks`, `no answer` | These validators have forgotten nothing, and these could not be asked. |
//! | `given up` | These validators are on a chain that an earlier recovery gave up. The decision builds on the latest recovery that any validator holds, however short its chain. |
//! | `lost` | The validators remember a later epoch or recovery than any of them holds, so a rollback is certain. |
//! | `activation` | The activation of this version is pending, even if it was cancelled later. |
//! | `risk` | This says what it would take for a receipt to be undone. |

use serde_json::json;
use switchyard_motions::decision::{forgery_text, order_text};
use switchyard_types::{Committee, Decision, FormatVersion, Frontier, Leaver};
use switchyard_user_io::Report;

use super::risk::Risk;
use super::{Findings, list};

impl Findings {
    pub fn report(&self, decision: &Decision) -> Report {
        let (base, doubt) = (decision.base, self.doubt_of_numbers(decision));
        let json = json!({
            "certified_height": self.certified.height, "own_disks": self.own_disks(), "no_answer": self.silent(), "given_up": self.strays,
            "may_lose_receipts": self.risk(base) != Risk::RuledOut, "loss_takes_a_liar": self.risk(base) == Risk::Liars,
            "may_reuse_accounts": doubt.is_some(),
        });
        Report::new(self.text(decision), json)
    }

    pub(super) fn text(&self, decision: &Decision) -> String {
        let (base, doubt) = (decision.base, self.doubt_of_numbers(decision));
        let next = decision.undone.next_account;
        let check = |doubt| {
            format!("\nnumbers     {doubt}. Approve only if all that you were ever given are below {next}")
        };
        let mut text = self.describe(base) + &doubt.map(check).unwrap_or_default();
        if let Some(height) = self.seal_given_up(base).filter(|_| decision.accepts_loss) {
            text += &format!(
                "\nnot final   the sealed blocks up to {height} are given up, since a rival may have been final in their place. To \
                 keep one, propose with a --receipt from it"
            );
        }
        if decision.undone.sole_holders.is_empty() {
            text += &forgery_text(&self.sole_holders());
        }
        for order in self.lost_orders().iter().filter(|its| !decision.undone.salvage.orders.contains(its)) {
            text += &format!("\nnot kept    {}", order_text(order));
        }
        for order in self.doubted_orders().iter().filter(|its| !decision.undone.salvage.orders.contains(its))
        {
            text += &format!(
                "\nnot kept    {}, which only replaced keys or undone blocks prove",
                order_text(order)
            );
        }
        let mut stayers = self.leavers(base);
        stayers.retain(|its| decision.accepts_loss && !decision.undone.salvage.leavers.contains(its));
        for Leaver { member, .. } in stayers {
            text += &format!("\nnot kept    member {member} has retired");
        }
        if let leavers @ 1.. = decision.undone.salvage.leavers.len() {
            let left = Committee::new(self.signers.committee().size().saturating_sub(leavers).max(1));
            text += &format!(
                "\nseats       {} are left after the retirements, of which {} may lie",
                left.size(),
                left.liars_max()
            );
        }
        if let Some(version) = self.activation_pending().filter(|_| decision.accepts_loss)
            && decision.undone.version < Some(version)
        {
            text += &format!(
                "\nactivation  that of version {version} is pending, even if it was cancelled later"
            );
        }
        if let rekeyed @ [_, ..] = &self.rekeyed_by_base(decision)[..] {
            text += &format!(
                "\ntwo steps   its last block gives new keys to validators that the quorum needs: {}. After `submit`, they \
                 must start with those keys, and the members must decide once more",
                list(rekeyed)
            );
        }
        text
    }

    /// No header shows it, so this is the word of the validators that hold the certified block.
    fn activation_pending(&self) -> Option<FormatVersion> {
        let holders = self.views.iter().filter(|view| view.engine.height >= self.certified.height);
        let mut versions = holders.map(|view| &view.engine.versions);
        versions.find(|its| its.needed.is_some()).map(|its| its.active.next())
    }

    /// What is known, and what cannot be.
    pub(super) fn describe(&self, base: Frontier) -> String {
        let height = self.certified.height;
        let mut text =
            format!("proved      block {height} has the highest certificate that any validator shows\n");
        text += &self.seals();
        text += &format!("own disks   {}\nno answer   {}\n", list(&self.own_disks()), list(&self.silent()));
        if !self.strays.is_empty() {
            text += &format!("given up    {}\n", list(&self.strays));
        }
        if let Some(height) = self.lost_block(base) {
            text += &format!(
                "lost        an epoch ended with a block {height} that no validator holds any more\n"
            );
        }
        if let Some(height) = self.receipt_left_out(base) {
            return text
                + &format!(
                    "risk        your receipt proves block {height}, which the decision is not known to keep. If it \
                     does not, its payments are undone"
                );
        }
        text + match self.risk(base) {
            Risk::RuledOut => {
                "risk        none with as many liars as the protocol allows for: every receipt is kept, unless a \
                 machine was restored whole from an image"
            }
            Risk::Liars => {
                "risk        if a validator with its own disk is lying, a later block may have receipts, and its payments \
                 would be undone. The answers cannot rule that out, so check your newest receipt with --receipt"
            }
            Risk::Open => {
                "risk        validators that have lost their disks or did not answer may have certified a later block. Its \
                 payments would be undone, so check your newest receipt with --receipt"
            }
        }
    }

    /// A line for each block beyond the certified one that is some validator's highest seal.
    pub(super) fn seals(&self) -> String {
        let frontiers = self.frontiers();
        let line = |frontier: &Frontier| {
            let sealers = list(&self.those(|view| view.engine.frontier == *frontier));
            format!(
                "sealed      block {} in round {}, by the word of: {sealers}\n",
                frontier.height, frontier.round
            )
        };
        frontiers.iter().rev().filter(|frontier| frontier.height > self.certified.height).map(line).collect()
    }
}
