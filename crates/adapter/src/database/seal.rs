//! Shows that a database holds exactly what one of its commits has left. SQLite opens any mixture of older and newer pages,
//! as in a copy of files that were being written. Such an index may claim the newest block and lack payments before it.
//!
//! The seal is the exclusive or of the hashes of all rows. Triggers change it in the same transaction as any row.

use rusqlite::functions::FunctionFlags;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Result};

/// Makes this connection keep the seal of all its tables, which must be empty if they have none yet.
pub fn keep(connection: &Connection) -> Result<()> {
    define_hash(connection)?;
    connection.execute_batch("CREATE TABLE IF NOT EXISTS seal AS SELECT 0 AS value")?;
    for table in tables(connection)? {
        let toggle = |row| format!("UPDATE seal SET value = {};", table.toggled("value", row));
        let (old, new, name) = (toggle("OLD"), toggle("NEW"), &table.name);
        connection.execute_batch(&format!(
            "CREATE TEMP TRIGGER {name}_insert AFTER INSERT ON {name} BEGIN {new} END;
             CREATE TEMP TRIGGER {name}_update AFTER UPDATE ON {name} BEGIN {old} {new} END;
             CREATE TEMP TRIGGER {name}_delete AFTER DELETE ON {name} BEGIN {old} END"
        ))?;
    }
    Ok(())
}

fn value(connection: &Connection) -> Result<i64> {
    connection.prepare_cached("SELECT value FROM seal")?.query_row([], |row| row.get(0))
}

/// Reads the whole database. The seal vouches for the rows, and SQLite's own check for the indexes and the free pages.
pub fn is_intact(connection: &Connection) -> Result<bool> {
    if connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0))? != "ok" {
        return Ok(false);
    }
    let tables = tables(connection)?;
    if tables.is_empty() {
        return Ok(true);
    }
    define_hash(connection)?;
    let mut rest = value(connection)?;
    for table in tables {
        let sql = format!("SELECT {} FROM {}", table.toggled("0", &table.name), table.name);
        for hash in connection.prepare(&sql)?.query_map([], |row| row.get::<_, i64>(0))? {
            rest ^= hash?;
        }
    }
    Ok(rest == 0)
}

struct Table {
    name: String,
    columns: Vec<String>,
}

impl Table {
    /// The SQL for `seal` with `row` put in, or taken out if it was in.
    fn toggled(&self, seal: &str, row: &str) -> String {
        let values = String::from_iter(self.columns.iter().map(|column| format!(", {row}.{column}")));
        format!("toggled({seal}, '{}', {row}.rowid{values})", self.name)
    }
}

fn tables(connection: &Connection) -> Result<Vec<Table>> {
    let names = |sql: &str| -> Result<Vec<String>> {
        connection.prepare(sql)?.query_map([], |row| row.get(0))?.collect()
    };
    let table = |name| {
        Ok(Table {
            columns: names(&format!("SELECT name FROM pragma_table_info('{name}') ORDER BY cid"))?,
            name,
        })
    };
    names("SELECT name FROM sqlite_schema WHERE type = 'table' AND name != 'seal'")?
        .into_iter()
        .map(table)
        .collect()
}

fn define_hash(connection: &Connection) -> Result<()> {
    connection.create_scalar_function("toggled", -1, FunctionFlags::SQLITE_DETERMINISTIC, |call| {
        let mut hasher = blake3::Hasher::new();
        let mut add = |kind: u8, bytes: &[u8]| {
            hasher.update(&[kind]).update(&(bytes.len() as u32).to_le_bytes()).update(bytes);
        };
        for argument in 1..call.len() {
            match call.get_raw(argument) {
                ValueRef::Null => add(0, &[]),
                ValueRef::Integer(number) => add(1, &number.to_le_bytes()),
                ValueRef::Real(number) => add(2, &number.to_le_bytes()),
                ValueRef::Text(bytes) => add(3, bytes),
                ValueRef::Blob(bytes) => add(4, bytes),
            }
        }
        let hash = *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes");
        Ok(call.get::<i64>(0)? ^ i64::from_le_bytes(hash))
    })
}
