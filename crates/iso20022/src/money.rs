//! Decimal amounts, and the ledger's whole minor units.

use switchyard_types::Currency;
use switchyard_types::limits::EXPONENT_MAX;

use crate::fault::{Kind, Result, require};

const SCALE: u32 = EXPONENT_MAX as u32;

/// An amount in no particular currency, in units of the smallest that a currency can have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Decimal(pub u128);

impl Decimal {
    /// Reads XML Schema's form of a decimal that is not negative.
    pub fn parse(text: &str) -> Result<Self> {
        let unsigned = text.strip_prefix('+').unwrap_or(text);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let mut digits = whole.bytes().chain(fraction.bytes()).peekable();
        let is_number = digits.peek().is_some() && digits.all(|digit| digit.is_ascii_digit());
        require!(is_number, BadAmount, "write an amount in digits, with a point before any decimals");
        let fraction = fraction.trim_end_matches('0');
        require!(fraction.len() <= SCALE as usize, TooManyDecimals, "no currency has so many decimals");
        let units = format!("{whole}{fraction:0<width$}", width = SCALE as usize).parse();
        units.map(Self).map_err(|_| Kind::BadAmount.because("the amount is too large"))
    }

    pub fn approximately(self) -> f64 {
        let one = 10u128.pow(SCALE);
        (self.0 / one) as f64 + (self.0 % one) as f64 / one as f64
    }
}

/// How a currency's amounts are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unit {
    code: [u8; 3],
    exponent: u8,
}

impl Unit {
    /// ISO 4217's code for no currency, which stands for money to which the members have given none.
    pub const NAMELESS: Self = Self { code: *b"XXX", exponent: 0 };

    pub fn of(currency: &Currency) -> Self {
        Self {
            code: currency.code.as_bytes().try_into().unwrap_or(Self::NAMELESS.code),
            exponent: currency.exponent,
        }
    }

    pub fn is_nameless(self) -> bool {
        self.code == Self::NAMELESS.code
    }

    pub fn code(&self) -> &str {
        str::from_utf8(&self.code).expect("it was a whole string")
    }

    pub fn decimal(self, amount: u64) -> Decimal {
        Decimal(u128::from(amount) * 10u128.pow(SCALE - u32::from(self.exponent)))
    }

    pub fn minor_units(self, amount: Decimal) -> Result<u64> {
        let step = 10u128.pow(SCALE - u32::from(self.exponent));
        require!(amount.0 > 0, ZeroAmount, "the amount is zero");
        self.require_decimals(amount.0.is_multiple_of(step))?;
        (amount.0 / step).try_into().map_err(|_| Kind::BadAmount.because("the amount is too large"))
    }

    /// It refuses surplus zeros too, since whoever writes `10.000` may mean ten thousand.
    pub fn parse(self, text: &str) -> Result<u64> {
        let amount = self.minor_units(Decimal::parse(text)?)?;
        let decimals = text.split_once('.').map_or(0, |(_, fraction)| fraction.len());
        self.require_decimals(decimals <= self.exponent.into()).map(|()| amount)
    }

    fn require_decimals(self, fit: bool) -> Result<()> {
        require!(fit, TooManyDecimals, "an amount in {} has at most {} decimals", self.code(), self.exponent);
        Ok(())
    }

    pub fn show(self, amount: impl Into<u128>) -> String {
        let (amount, step, width) = (amount.into(), 10u128.pow(self.exponent.into()), self.exponent.into());
        if width == 0 { amount.to_string() } else { format!("{}.{:0width$}", amount / step, amount % step) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_are_read_exactly_or_refused() {
        let euro = Unit { code: *b"EUR", exponent: 2 };
        for (text, amount) in [("10.50", 1050), ("10.5", 1050), ("10", 1000), ("0.01", 1), ("007", 700)] {
            assert_eq!(euro.parse(text), Ok(amount));
        }
        for text in
            ["", ".", "-1", "1e3", "1,5", " 1", "1.2.3", "++1", "184467440737095516.16", &"9".repeat(50)]
        {
            assert_eq!(euro.parse(text).unwrap_err().kind, Kind::BadAmount, "{text}");
        }
        for text in ["10.505", "10.000", "1.0000000000000000000001"] {
            assert_eq!(euro.parse(text).unwrap_err().kind, Kind::TooManyDecimals, "{text}");
        }
    }

    #[test]
    fn what_is_shown_reads_back() {
        for exponent in 0..=EXPONENT_MAX {
            let unit = Unit { code: *b"ABC", exponent };
            for amount in [1, 9, 10, 1050, u64::MAX] {
                assert_eq!(unit.parse(&unit.show(amount)), Ok(amount));
            }
        }
    }
}
