//! Why a message, or a value in one, is refused.

use std::fmt::Display;

pub type Result<T, E = Fault> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Fault {
    pub kind: Kind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Malformed,
    Incomplete,
    WrongCount,
    WrongSum,
    BadDate,
    TooLate,
    Unsupported,
    Mismatch,
    BadAmount,
    ZeroAmount,
    TooManyDecimals,
    TooLarge,
    WrongCurrency,
}

impl Kind {
    pub fn because(self, message: impl Display) -> Fault {
        Fault { kind: self, message: message.to_string() }
    }

    /// ISO 20022's status reason code.
    pub fn reason(self) -> &'static str {
        match self {
            Self::Malformed => "FF01",
            Self::Incomplete => "CH21",
            Self::WrongCount => "AM18",
            Self::WrongSum => "AM10",
            Self::BadDate => "DT01",
            Self::TooLate => "TM01",
            Self::Unsupported => "AG03",
            Self::Mismatch => "AM09",
            Self::BadAmount => "AM12",
            Self::ZeroAmount => "AM01",
            Self::TooManyDecimals => "CH20",
            Self::TooLarge => "FF01",
            Self::WrongCurrency => "AM03",
        }
    }
}

/// Ends the function with a fault of this kind and this message, unless the condition holds.
macro_rules! require {
    ($condition:expr, $kind:ident, $($message:tt)*) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::fault::Kind::$kind.because(format_args!($($message)*)));
        }
    };
}
pub(crate) use require;
