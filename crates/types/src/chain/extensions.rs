//! Room in headers and epochs' configurations for fields that a later release adds.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

const EXTENSIONS_BYTES_MAX: usize = 64 << 10;

/// Numbered fields, in strictly ascending order. A reader keeps the bytes of those that it does not know, so the hash
/// stays right. It may ignore one with an even number. One with an odd number changes the meaning of the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Extensions(Vec<(u16, Vec<u8>)>);

impl Extensions {
    pub fn get(&self, number: u16) -> Option<&[u8]> {
        self.0.iter().find(|(its, _)| *its == number).map(|(_, bytes)| &bytes[..])
    }

    pub fn set(&mut self, number: u16, bytes: Vec<u8>) {
        match self.0.binary_search_by_key(&number, |(its, _)| *its) {
            Ok(place) => self.0[place].1 = bytes,
            Err(place) => self.0.insert(place, (number, bytes)),
        }
    }

    pub fn remove(&mut self, number: u16) {
        self.0.retain(|(its, _)| *its != number);
    }

    /// Whether this release can understand what holds them, if it knows these `odd` numbers.
    pub fn are_understood(&self, odd: &[u16]) -> bool {
        self.0.iter().all(|(number, _)| number % 2 == 0 || odd.contains(number))
    }
}

impl BorshDeserialize for Extensions {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let limited = &mut io::Read::take(reader, EXTENSIONS_BYTES_MAX as u64);
        let fields = Vec::<(u16, Vec<u8>)>::deserialize_reader(limited)?;
        match fields.is_sorted_by(|a, b| a.0 < b.0) {
            true => Ok(Self(fields)),
            false => Err(io::Error::other("the extensions are out of order")),
        }
    }
}
