//! A feed, which Python reads a run of items at a time.

use std::sync::Arc;

use pyo3::prelude::*;
use switchyard_client::*;
use switchyard_types::*;
use tokio::sync::Mutex;

use crate::Object;
use crate::arguments::{self, invalid};
use crate::call::{Call, answer, plain};
use crate::lines::line_object;
use crate::runtime::OfRuntime;
use crate::session::Session;
use crate::values::{self, class};

pub fn holder(network: &Network, account: Option<&Object>, member: Option<&Object>) -> PyResult<Holder> {
    match (account, member.map(arguments::member).transpose()?) {
        (Some(account), None) => arguments::account(account).map(Holder::Account),
        (None, Some(member)) if member.index() < network.validators.len() => Ok(Holder::Member(member)),
        (None, Some(member)) => Err(invalid(format!("there is no member {member}"))),
        _ => Err(invalid("give either an account or a member")),
    }
}

struct Credits {
    follower: Follower,
    holder: Holder,
    until: Option<Height>,
    last: Option<Header>,
}

#[pyclass(frozen, generic, module = "switchyard._native")]
pub struct Feed(OfRuntime<(Arc<Session>, Arc<Mutex<Credits>>)>);

impl Feed {
    pub fn of_credits(
        session: Arc<Session>,
        holder: Holder,
        from: Height,
        until: Option<Height>,
        last_block: Option<Bookmark>,
    ) -> Self {
        let follower = match last_block {
            Some(last_block) => session.client.resume(from, last_block),
            None => session.client.follow(from),
        };
        Self(OfRuntime::new((session, Arc::new(Mutex::new(Credits { follower, holder, until, last: None })))))
    }
}

#[pymethods]
impl Feed {
    fn next(&self) -> Call {
        let (session, credits) = self.0.clone();
        session.call(|session| async move {
            let (client, Credits { follower, holder, until, last }) =
                (&session.client, &mut *credits.lock().await);
            match *holder {
                _ if last.is_some() => {}
                Holder::Account(account) => client.account(account, None).await.map(drop)?,
                Holder::Member(member) => client.confirm_founding_accounts(member).await?,
            }
            let is_wanted = |height| until.is_none_or(|until| height <= until);
            if !is_wanted(follower.next_height()) {
                return Ok(plain(None::<bool>));
            }
            let mut run = Vec::new();
            let FinalBlock { block: Block { header, entries }, .. } = follower.next().await?;
            let bookmark = follower.last_block().expect("it has just read one");
            for Entry { submission: Submission { content, .. }, index, outcomes } in &entries {
                for ((line, outcome), index) in
                    Vec::from_iter(content.lines()).into_iter().zip(outcomes).zip(*index..)
                {
                    let payee = line.transfer.to;
                    let pays = matches!(
                        line.detail.operation,
                        Operation::Pay | Operation::Accept { .. } | Operation::Issue
                    );
                    let is_credit = pays
                        && outcome.is_success()
                        && match *holder {
                            Holder::Account(account) => payee == account,
                            Holder::Member(member) => match client.network().member_of(payee) {
                                Some(its) => its == member,
                                None => client.account(payee, None).await?.1.member == member,
                            },
                        };
                    if is_credit {
                        run.push((index, content.id, line.to_line()));
                    }
                }
            }
            let Header { height, time, .. } = *last.insert(header);
            Ok(answer(move |py| {
                let block = values::bookmark(py, &bookmark);
                values::tuple(
                    py,
                    run.into_iter().map(|(index, id, line)| {
                        class!(py, Credit).call1((
                            height.0,
                            index,
                            time.0,
                            values::uuid(py, id.0)?,
                            line_object(py, line.as_ref())?,
                            &block,
                        ))
                    }),
                )
            }))
        })
    }

    fn confirm(&self) -> Call {
        let (session, credits) = self.0.clone();
        session.call(|_| async move {
            let credits = &mut *credits.lock().await;
            if let Some(last) = &credits.last {
                credits.follower.confirm(last).await?;
            }
            Ok(plain(None::<bool>))
        })
    }
}
