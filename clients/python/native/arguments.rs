//! Takes plain values from Python. Anything that is not exactly what is wanted raises `ValueError`.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyInt, PyString};
use switchyard_client::Bookmark;
use switchyard_types::{AccountId, Height, Timestamp, ValidatorId};

use crate::Object;
use crate::values::uuid_class;

pub fn unfit(value: &Object, meaning: &str) -> PyErr {
    PyValueError::new_err(format!("{value:?} is not {meaning}"))
}

pub fn invalid(problem: impl ToString) -> PyErr {
    PyValueError::new_err(problem.to_string())
}

/// Python itself would take `True` for 1.
pub fn whole<'py, T: FromPyObjectOwned<'py>>(value: &Object<'py>, meaning: &str) -> PyResult<T> {
    let is_whole = value.is_instance_of::<PyInt>() && !value.is_instance_of::<PyBool>();
    is_whole.then(|| value.extract().ok()).flatten().ok_or_else(|| unfit(value, meaning))
}

pub fn account(value: &Object) -> PyResult<AccountId> {
    whole(value, "the number of an account").map(AccountId)
}

pub fn member(value: &Object) -> PyResult<ValidatorId> {
    whole(value, "the number of a member").map(ValidatorId)
}

pub fn amount(value: &Object) -> PyResult<u64> {
    whole(value, "an amount in whole minor units: 10.50 is written 1050")
}

pub fn height(value: &Object) -> PyResult<Height> {
    whole(value, "a height").map(Height)
}

pub fn time(value: &Object) -> PyResult<Timestamp> {
    whole(value, "a time in whole microseconds since 1970").map(Timestamp)
}

pub fn fence(value: &Object) -> PyResult<switchyard_client::Fence> {
    whole::<u128>(value, "a fence")?.try_into().map_err(|_| unfit(value, "a fence"))
}

pub fn flag(value: &Object) -> PyResult<bool> {
    value.cast::<PyBool>().map(|flag| flag.is_true()).map_err(|_| unfit(value, "True or False"))
}

pub fn text(value: &Object) -> PyResult<String> {
    Ok(value.cast::<PyString>().map_err(|_| unfit(value, "a string"))?.to_str()?.into())
}

pub fn reason(value: &Object) -> PyResult<[u8; 4]> {
    text(value)?.as_bytes().try_into().map_err(|_| unfit(value, "a code of four characters"))
}

pub fn array<const N: usize>(value: &Object) -> PyResult<[u8; N]> {
    let bytes = value.cast::<PyBytes>().ok().and_then(|bytes| bytes.as_bytes().try_into().ok());
    bytes.ok_or_else(|| unfit(value, &format!("{N} bytes")))
}

/// Database drivers give stored bytes as a `memoryview` or a `bytearray` too.
pub fn stored<'py>(value: &Object<'py>) -> PyResult<Bound<'py, PyBytes>> {
    let view = pyo3::types::PyMemoryView::from(value).map_err(|_| unfit(value, "bytes"))?;
    Ok(view.call_method0("tobytes")?.cast_into()?)
}

pub fn uuid(value: &Object) -> PyResult<[u8; 16]> {
    match value.is_instance(uuid_class(value.py())?)? {
        true => array(&value.getattr("bytes")?),
        false => Err(unfit(value, "a UUID")),
    }
}

pub fn bookmark(value: &Object) -> PyResult<Bookmark> {
    hex::encode(stored(value)?.as_bytes()).parse().map_err(|_| unfit(value, "the `block` of a credit"))
}

/// Reads `value` unless it is None.
pub fn optional<'py, T>(
    value: &Object<'py>,
    read: impl FnOnce(&Object<'py>) -> PyResult<T>,
) -> PyResult<Option<T>> {
    (!value.is_none()).then(|| read(value)).transpose()
}

pub fn each<'py, T>(values: &Object<'py>, read: impl Fn(&Object<'py>) -> PyResult<T>) -> PyResult<Vec<T>> {
    values.try_iter().map_err(|_| unfit(values, "a list"))?.map(|value| read(&value?)).collect()
}

/// An attribute of a Python object.
macro_rules! field {
    ($object:ident.$name:ident) => {
        &$object.getattr(pyo3::intern!($object.py(), stringify!($name)))?
    };
}
pub(crate) use field;
