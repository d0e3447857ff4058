//! Optional fields that one byte of flags announces, so that an absent field takes no byte of its own.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// The first flag is the lowest bit.
pub fn flags_of<const COUNT: usize>(flags: [bool; COUNT]) -> u8 {
    flags.iter().rev().fold(0, |byte, flag| byte << 1 | u8::from(*flag))
}

pub fn read_flags<const COUNT: usize>(reader: &mut impl io::Read) -> io::Result<[bool; COUNT]> {
    match u8::deserialize_reader(reader)? {
        byte if byte >> COUNT == 0 => Ok(std::array::from_fn(|bit| byte >> bit & 1 == 1)),
        _ => Err(crate::NewerFormat.into()),
    }
}

pub fn write_if(field: &Option<impl BorshSerialize>, writer: &mut impl io::Write) -> io::Result<()> {
    field.iter().try_for_each(|field| field.serialize(writer))
}

pub fn read_if<T: BorshDeserialize>(is_present: bool, reader: &mut impl io::Read) -> io::Result<Option<T>> {
    is_present.then(|| T::deserialize_reader(reader)).transpose()
}
