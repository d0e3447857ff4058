//! A motion on its way round the members.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use switchyard_types::*;

use crate::failure::Failure;
use crate::user::document::Document;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MotionFile {
    pub network: NetworkId,
    pub motion: Motion,
    pub approvals: BTreeMap<ValidatorId, Signature>,
}

impl Document for MotionFile {
    const FORMAT: &str = "switchyard switch";
    const VERSION: u32 = 1;
}

impl MotionFile {
    /// Reads a file and checks every approval in it.
    pub fn load(path: &Path, genesis: &Genesis) -> Result<Self, Failure> {
        let file = Self::read(path)?;
        if file.network != genesis.id() {
            return Err(Failure::file(path, "the motion is for a network with another genesis"));
        }
        for (member, approval) in &file.approvals {
            let operator = genesis.members.get(member.index()).map(|member| member.operator_key);
            if !operator
                .is_some_and(|operator| file.motion.is_approved_by(&file.network, &operator, approval))
            {
                let message =
                    format!("{}: the approval of member {member} is not for this motion", path.display());
                return Err(Failure::refused("bad_approval", message));
            }
        }
        Ok(file)
    }

    /// Joins the approvals on copies of one motion.
    pub fn load_all(paths: &[PathBuf], genesis: &Genesis) -> Result<Self, Failure> {
        let mut all = Self::load(&paths[0], genesis)?;
        for path in &paths[1..] {
            let copy = Self::load(path, genesis)?;
            if copy.motion != all.motion {
                return Err(Failure::file(
                    path,
                    format!("it holds another motion than {}", paths[0].display()),
                ));
            }
            all.approvals.extend(copy.approvals);
        }
        Ok(all)
    }

    pub fn approved(&self) -> ApprovedMotion {
        ApprovedMotion {
            motion: self.motion.clone(),
            approvals: self.approvals.clone().into_iter().collect(),
        }
    }
}
