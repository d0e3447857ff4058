//! Finding a currency, and the account that issues it.

use switchyard_client::Client;
use switchyard_types::{AccountId, Currency, CurrencyId, Genesis, Outcome};

use crate::Failure;

/// The currency with the `wanted` code or number, among those with these `codes`.
pub fn find<'a>(
    wanted: &str,
    codes: impl Iterator<Item = &'a String> + Clone,
) -> Result<CurrencyId, Failure> {
    let all = (0..).map(CurrencyId).zip(codes);
    let found =
        all.clone().find(|(id, code)| id.to_string() == wanted || !code.is_empty() && *code == wanted);
    found.map(|(id, _)| id).ok_or_else(|| {
        let known: Vec<_> = all.map(|(id, code)| label(id, code)).collect();
        Failure::input(
            "unknown_currency",
            format!("there is no currency {wanted:?}, only {}", known.join(", ")),
        )
    })
}

/// Without a `wanted` one, the network must have just one currency.
pub async fn look_up(client: &Client, wanted: Option<&str>) -> Result<(CurrencyId, Currency), Failure> {
    let mut all = client.currencies().await?;
    let id = match wanted {
        Some(wanted) => find(wanted, all.iter().map(|currency| &currency.code))?,
        None if all.len() == 1 => CurrencyId(0),
        None => return Err(Failure::input("usage", "this network has several currencies: give --currency")),
    };
    Ok((id, all.swap_remove(id.0.into())))
}

pub async fn of_account(client: &Client, account: AccountId) -> Result<(CurrencyId, Currency), Failure> {
    look_up(client, Some(&client.account(account, None).await?.1.currency.to_string())).await
}

pub fn label(id: CurrencyId, code: &str) -> String {
    if code.is_empty() { format!("currency {id}") } else { code.into() }
}

pub fn issuer_of((id, currency): &(CurrencyId, Currency)) -> Result<AccountId, Failure> {
    let message =
        || format!("{} has no issuer: members name one with `currency propose`", label(*id, &currency.code));
    currency.issuer.ok_or_else(|| Failure::refused(Outcome::NotIssuer.name(), message()))
}

/// The issuer to act as if the user names none. A name counts in one account, so a rerun that found a new issuer by itself
/// would issue or redeem a second time.
pub fn implied_issuer(
    genesis: &Genesis,
    currency @ (id, _): &(CurrencyId, Currency),
) -> Result<AccountId, Failure> {
    let issuer = issuer_of(currency)?;
    let founding = genesis.currencies.get(usize::from(id.0)).and_then(|founding| founding.issuer);
    if founding.map_or(genesis.test.is_some(), |founding| founding == issuer) {
        return Ok(issuer);
    }
    let message = format!(
        "a motion has made account {issuer} the issuer: give --issuer {issuer}. To repeat a run from before that motion, \
         give the account that was the issuer then"
    );
    Err(Failure::input("usage", message))
}
