//! The names of columns that only describe a row. Any other column may be meant to change it.

/// What such a column holds: the last word of its name, perhaps in the plural.
const TEXTS: &[&str] = &[
    "address",
    "branch",
    "category",
    "city",
    "comment",
    "company",
    "country",
    "department",
    "dept",
    "desc",
    "description",
    "division",
    "email",
    "employee",
    "invoice",
    "label",
    "location",
    "mail",
    "memo",
    "name",
    "note",
    "office",
    "phone",
    "project",
    "purpose",
    "reason",
    "remark",
    "surname",
    "team",
    "text",
    "title",
];
/// Alone, these may head a second account, so their cells must hold no number.
const PARTIES: &[&str] = &[
    "beneficiary",
    "client",
    "contact",
    "counterparty",
    "creditor",
    "customer",
    "debtor",
    "holder",
    "member",
    "owner",
    "payee",
    "payer",
    "recipient",
    "sender",
    "supplier",
    "vendor",
];
/// Whose text it is, or which.
const QUALIFIERS: &[&str] =
    &["account", "e", "first", "from", "full", "internal", "job", "last", "payment", "to"];
const NUMBERS: &[&str] = &["#", "id", "no", "nr", "number"];
/// Things whose numbers are no account's.
const NUMBERED: &[&str] = &["employee", "invoice", "line", "order", "phone", "project", "row", "staff"];

/// What a column may hold and still have no bearing on its row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Harmless {
    Anything,
    Words,
    /// The numbers that programs put in a first column without a name, when they export a table.
    RowNumbers,
    Nothing,
}

impl Harmless {
    /// Where `is_numbered`, a column such as `id` may be meant to choose the record's number.
    pub fn under(name: &str, is_first: bool, is_numbered: bool) -> Self {
        let name = name.to_lowercase();
        let words: Vec<_> =
            name.split([' ', '_', '-', '.']).filter(|word| !word.is_empty()).map(singular).collect();
        let qualifies = |word: &&str| [QUALIFIERS, PARTIES, TEXTS].iter().any(|list| list.contains(word));
        match &words[..] {
            [] if is_first && !is_numbered => Self::RowNumbers,
            [word] if !is_numbered && (NUMBERS.contains(word) || ["index", "line", "row"].contains(word)) => {
                Self::Anything
            }
            [thing, number] if NUMBERED.contains(thing) && NUMBERS.contains(number) => Self::Anything,
            ["cost", "centre" | "center"] => Self::Anything,
            [before @ .., last] if TEXTS.contains(last) && before.iter().all(qualifies) => Self::Anything,
            [party] if PARTIES.contains(party) => Self::Words,
            _ => Self::Nothing,
        }
    }

    pub fn allows(self, cell: &str) -> bool {
        cell.is_empty()
            || match self {
                Self::Anything => true,
                Self::Words => cell.contains(char::is_alphabetic),
                Self::RowNumbers => cell.parse::<u64>().is_ok(),
                Self::Nothing => false,
            }
    }
}

fn singular(word: &str) -> &str {
    word.strip_suffix('s').filter(|stem| TEXTS.contains(stem)).unwrap_or(word)
}
