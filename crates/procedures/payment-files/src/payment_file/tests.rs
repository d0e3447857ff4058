use switchyard_types::AccountId;

use super::*;
use crate::money_file;
use crate::money_file::{Checks, Problem, Records};

const HEADER: &str = "from,to,amount,reference\n";
const RESULTS: &str = "line,from,to,amount,reference,status,height,index,id,name\n";
const ID: &str = "01a2b3c4-d5e6-7f00-8000-000000000001";

fn transfer(from: u32, to: u32, amount: u64, reference: &str) -> Transfer {
    Transfer { from: AccountId(from), to: AccountId(to), amount, reference: reference.into() }
}

fn parse(file: &[u8], checks: &Checks) -> Result<Records<Transfer>, Vec<Problem>> {
    money_file::parse(file, &mut PaymentFile::new(false), checks)
}

#[track_caller]
fn amounts(file: &str, checks: &Checks) -> Vec<u64> {
    let payments = parse(file.as_bytes(), checks).unwrap_or_else(|problems| panic!("{file}: {problems:?}"));
    payments.records.iter().map(|transfer| transfer.amount).collect()
}

#[track_caller]
fn assert_refused(file: impl AsRef<[u8]>, checks: &Checks, line: usize, cause: &str) {
    let (parsed, file) = (parse(file.as_ref(), checks), String::from_utf8_lossy(file.as_ref()));
    let is_expected = |problems: &Vec<Problem>| problems[0].line == line && problems[0].cause.contains(cause);
    assert!(parsed.as_ref().is_err_and(is_expected), "{file}: {parsed:?}");
}

#[test]
fn files_as_spreadsheets_save_them_read_alike() {
    let utf16: Vec<u8> = "\u{feff}from\tto\tamount\treference\n1\t2\t30\tré, nt\n4\t5\t6\t\n"
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    for (file, lines) in [
        ("from,to,amount,reference\n1,2,30,\"ré, nt\"\n4,5,6\n".as_bytes(), [2, 3]),
        ("from,to,amount,reference\n1,2,30,\"ré, nt\"\n4,5,6,\n".as_bytes(), [2, 3]),
        ("\u{feff}From , TO,Amount,Reference\r\n\r\n 1, 2 ,30,\"ré, nt\"\r\n,,,\r\n4,5,6,\r\n".as_bytes(), [3, 5]),
        ("Payroll of 5 January 2027 at 12:30;2027-01-05;\n\nnote;amount;to;from;reference\n\"a\nb\";30;2;1;ré, nt\n;6;5;4;\n".as_bytes(), [4, 6]),
        ("from,to,amount,reference\r1,2,30,\"ré, nt\",\r4,5,6,,\r".as_bytes(), [2, 3]),
        (",from,to,amount,reference,Payee name,currency\n0,1,2,30,\"ré, nt\",Al,\n1,4,5,6,,Bo,\n".as_bytes(), [2, 3]),
        ("from,to,amount,reference,notes\n1,2,30,\"ré, nt\",\"Flat 1,\n12, \"\"Mill\"\" Lane\"\n4,5,6,,5\" pipe\n".as_bytes(), [2, 4]),
        (&utf16, [2, 3]),
    ] {
        let transfers = vec![transfer(1, 2, 30, "ré, nt"), transfer(4, 5, 6, "")];
        assert_eq!(parse(file, &Checks::default()), Ok(Records { records: transfers, lines: lines.into(), total: 36 }));
    }
}

#[test]
fn a_malformed_file_is_refused_with_its_line_and_cause() {
    for (file, line, cause) in [
        (&b"from,to,amount\n1,2,3\n1,2,10.50\n"[..], 3, "whole minor units"),
        (b"from,to,amount\n1,2,1,000\n", 2, "4 cells"),
        (b"from,to,amount,reference\n1,2,1,000,\n", 2, "may be 1 or 1,000"),
        (b"from,to,amount,\n1,2,10,50\n", 1, "column 4 has no name"),
        (b"from,to,reference,amount,note\n0,1,Invoices 17,18,5000,\n", 2, "6 cells"),
        (b"from;name;to;amount;reference\n0;Flats 1;2;3;4;5000;\n", 2, "7 cells"),
        (b"from,to,amount,Amount\n1,2,3,4\n", 1, "more than one column"),
        (b"7,8,9\nfrom,to,amount\n1,2,3\n", 1, "above the header"),
        (b"0,1,\"1,000\"\nfrom,to,amount\n1,2,3\n", 1, "above the header"),
        (b"0;1;1000\nfrom,to,amount\n1,2,3\n", 1, "above the header"),
        (b"Wages\n0,1,7 EUR,rent\nfrom,to,amount\n1,2,3\n", 2, "above the header"),
        (b"0 1 1000\nfrom,to,amount\n1,2,3\n", 1, "above the header"),
        (b"from,to,amount,note\n0,1,5,\"a\n0,2,7 EUR,b\"\n", 2, "another row"),
        (b"from,to,amount\n", 1, "no payments"),
        (b"1,2,3\n", 1, "no header"),
        (b"from,to,amount\n1,2\n", 2, "amount:"),
        (b"from,to,amount,reference\n\n1,2,3,r\xe9\n", 3, "not UTF-8"),
    ] {
        assert_refused(file, &Checks::default(), line, cause);
    }
}

#[test]
fn no_quotation_marks_in_any_column_hide_a_line() {
    let notes = ["x", "\"", "\"Acme", "Acme\"", "\"a\" b", "\"\""];
    for (delimiter, column) in
        [",", ";", "\t"].into_iter().flat_map(|d| (0..4).map(move |column| (d, column)))
    {
        let row = |mut cells: Vec<&'static str>, note| {
            cells.insert(column, note);
            cells.join(delimiter) + "\n"
        };
        for choice in 0..notes.len().pow(4) {
            let note = |line: u32| notes[choice / notes.len().pow(line) % notes.len()];
            let rows: String = (0..4).map(|line| row(vec!["1", "2", "3000"], note(line))).collect();
            let file = row(vec!["from", "to", "amount"], "note") + &rows;
            let paid = parse(file.as_bytes(), &Checks::default()).map(|payments| payments.lines);
            assert!(paid.is_err() || paid == Ok(vec![2, 3, 4, 5]), "{file}");
        }
    }
    assert_refused("from,to,amount,\"note\n1,2,3,x\"\n4,5,6,y\n", &Checks::default(), 1, "another row");
}

#[test]
fn an_amount_that_a_comma_may_have_cut_is_refused() {
    for (rows, line) in [
        ("0,1,250,000\n", 2),
        ("7,1,10,50\n", 2),
        ("7,1,10,5\n", 2),
        ("7,1,1,250.00\n", 2),
        ("7,1,10,50 €\n", 2),
        ("0,1,5,rent\n0,1,250,500\n", 3),
        ("0,1,10,25\n0,2,1200,50\n0,3,7,75\n", 2),
        ("0,1,5000,1001\n0,1,10,50\n0,1,5000,1003\n", 3),
        ("0,1,5000,1001\n0,1,250,000\n", 3),
        ("0,1,1234,567\n", 2),
        ("0,1,1234,567.00 KWD\n", 2),
        ("0,1,2,100\n0,2,2,200\n0,3,2,300\n0,4,2,400\n0,5,2,500\n", 2),
        ("0,1,19,98\n0,2,49,99\n", 2),
        ("0,1,5000,417\n0,2,1,500\n", 2),
        ("0,1,250, 000\n", 2),
        ("0,1,250 ,000\n", 2),
        ("0,1,250,\u{200b}000\n", 2),
        ("0,1,250,\u{200e} 000\n", 2),
        ("0,1,1250,000\n", 2),
        ("0,1,250,000 SEK\n", 2),
        ("0,1,250,50zł\n", 2),
        ("0,1,250,0000\n", 2),
        ("0,1,250,-\n", 2),
        ("0,1,250,oo\n", 2),
        ("0,1,250,OOO\n", 2),
        ("0,1,250,O00 kr\n", 2),
        ("0,1,250,5OO\n", 2),
        ("0,1,1,23E+06\n", 2),
        ("0,1,1,230000e+06\n", 2),
        ("0,1,1,23E6\n", 2),
        ("0,1,250,-- kr\n", 2),
    ] {
        assert_refused(format!("{HEADER}{rows}"), &Checks::default(), line, "the amount may be");
    }
    for file in ["amount,from,to,note\n250,000,1,2\n", "note,from,to,amount,memo\n\"a,b\",0,1,250,000\n"] {
        assert_refused(file, &Checks::default(), 2, "may be 250 or 250,000");
    }
}

#[test]
fn the_rest_of_an_amount_in_any_notation_is_a_doubt_whatever_the_other_rows_hold() {
    let numbers = "5 50 500 234'567 234’567 234.567 234_567 234·56 234:50 234€50 234万5000 \
                   234-50 234/50 234kr50 2345E+07 5e-3 5x10^3 ٥٠٠ ５００ - -- – =";
    let units = ["", "kr", " kr", "€", "/-", ".-", "\u{a0}EUR", " 000", " for 2027"];
    for rest in numbers.split(' ').flat_map(|number| units.map(|unit| format!("{number}{unit}"))) {
        for others in ["", "0,2,5,4711\n", "0,2,5\n", "0,2,5,rent,\n"] {
            let file = format!("{HEADER}0,1,12,{rest}\n{others}");
            assert_refused(&file, &Checks::default(), 2, "the amount may be");
        }
        let quoted = format!("{HEADER}0,1,12,\"{rest}\"\n");
        assert_eq!(amounts(&quoted, &Checks::default()), [12]);
        let totalled = Checks { expect_total: Some(12), ..Checks::default() };
        assert_eq!(amounts(&quoted.replace('"', ""), &totalled), [12]);
    }
}

#[test]
fn a_number_of_any_length_may_end_an_amount_where_rows_do_not_match_the_header() {
    for (file, line) in [
        (format!("{HEADER}0,1,12,3456,\n"), 2),
        (format!("{HEADER}0,1,5,rent\n0,2,33,333333333,\n"), 3),
        (format!("{HEADER}0,1,5\n0,2,12,3456\n"), 3),
        (format!("{HEADER}0,1,12,3456 UF\n0,2,5\n"), 2),
        (format!("{HEADER}0,1,1,2345E7,\n"), 2),
        (format!("{HEADER}0,1,5\n0,2,1,234e6\n"), 3),
        ("from,to,amount,reference,note\n0,1,12,3456\n".into(), 2),
        ("from,to,amount,reference,note\n0,1,12,3456,rent,\n".into(), 2),
        ("amount,from,to,note\n5,0,1\n12,3456,0,1\n".into(), 3),
    ] {
        assert_refused(file, &Checks::default(), line, "the amount may be");
    }
    let file = format!("{HEADER}0,1,5\n0,2,12,3456\n");
    assert_eq!(amounts(&file, &Checks { expect_total: Some(17), ..Checks::default() }), [5, 12]);
    for reference in ["\"3456\"", "2027-01", "3fa94c", "13th salary"] {
        assert_eq!(amounts(&file.replace("3456", reference), &Checks::default()), [5, 12]);
    }
}

#[test]
fn a_cut_is_found_wherever_the_amount_stands() {
    for file in
        ["amount,from,to,note\n12,345,0,1\n", "amount,from,note,to,reference,memo\n2,500,000,1,rent,2\n"]
    {
        assert_refused(file, &Checks::default(), 2, "the amount may be");
    }
    let results = format!("status,index,id,name,from,to,amount,reference\nfrozen,0,{ID},wages,1,2,250,000\n");
    let read = money_file::parse(results.as_bytes(), &mut PaymentFile::new(true), &Checks::default());
    assert!(read.unwrap_err()[0].cause.contains("may be 250 or 250,000"));
}

#[test]
fn references_that_cannot_be_part_of_an_amount_pay() {
    for rows in [
        "0,1,250,4711\n0,2,10,20270017\n",
        "0,1,250,3fa94c\n0,2,10,-x\n",
        "0,1,250,=b\n0,2,10,1234567e-89ab\n",
        "0,1,250,01/27\n0,2,10,123-456\n",
        "0,1,250,O2 bill\n0,2,10,-refund\n",
        "0,1,250,01.2027\n0,2,10,1Q27\n",
        "0,1,250,1/3 rent\n0,2,10,27-01\n",
        "0,1,250,INV-4711\n0,2,10,Invoice 17\n",
        "0,1,250,05.01.2027\n0,2,10,2027-01-05\n",
        "0,1,250,01/2027\n0,2,10,2027Q1\n",
        "0,1,250,\"117\"\n0,2,\"10\",50\n",
        "0,1,250,12/01/2027\n0,2,10,2027-01\n",
        "0,1,250,3fa9b4c\n0,2,10,oolong\n",
        "0,1,250,12e45678\n0,2,10,1234567e-89ab-4cde\n",
        "0,1,250,13th salary\n0,2,10,1st\n",
        "0,1,250\n0,2,10\n",
        "0,1,250\n0,2,\"10\"\n",
    ] {
        assert_eq!(amounts(&format!("{HEADER}{rows}"), &Checks::default()), [250, 10]);
    }
    for file in [
        "from,to,amount,reference\n0,1,250,x\n0,2,1000,1180\n",
        "from;to;amount;reference\n0;1;250;000\n0;2;1000;50\n",
        "amount,from,to\n250,10,1\n1000,10,2\n",
        "from,amount,to,reference,invoice no\n0,250,17,rent,4711\n0,1000,18,,4712\n",
        "amount,from,to,reference\n250,10,1,rent\n1000,10,2,\n",
    ] {
        assert_eq!(amounts(file, &Checks::default()).iter().sum::<u64>(), 1250);
    }
}

#[test]
fn an_expected_total_settles_a_doubt_and_catches_the_rest() {
    let file = format!("{HEADER}7,1,10,50\n");
    let expecting =
        |count, total| Checks { expect_count: Some(count), expect_total: Some(total), ..Checks::default() };
    assert_eq!(amounts(&file, &expecting(1, 10)), [10]);
    assert_refused(&file, &expecting(1, 1050), 2, "the amount may be");
    assert_refused(&file, &expecting(2, 10), 1, "--expect-count is 2");
    assert_refused(format!("{HEADER}7,1,10,x\n"), &expecting(1, 11), 1, "add up to 10");
}

#[test]
fn a_last_row_that_was_cut_short_is_refused() {
    for (rows, line, cause) in [
        ("0,1,250,rent\n0,2,31", 3, "cut short"),
        ("0,2,31", 2, "cut short"),
        ("0,1,250,\n0,2,31", 3, "cut short"),
        ("\"1\",\"3\",\"30", 2, "not closed"),
        ("1,3,30,\"re", 2, "not closed"),
    ] {
        assert_refused(format!("{HEADER}{rows}"), &Checks::default(), line, cause);
    }
}

#[test]
fn a_file_that_is_cut_anywhere_but_at_the_end_of_a_line_is_refused() {
    for whole in [
        "from,to,amount\n10,200,1000\n10,210,250000\n",
        "amount;from;to\r\n1000;10;200\r\n250000;10;210\r\n",
        "from,to,note,amount\n10,200,\"Acme\nQuay Street\",250000\n",
        "amount,note,from,to\n500,\"Acme\r\nQuay Street\",10,200\r\n",
        "from,to,amount,reference\n1,20,250,Invoice 4711\n1,21,250,\"Invoice 4712\"\n",
        "note,from,to,amount\n,1,20,250\n,1,21,250\n",
        "to,amount,from,note\n200,1000,10\n210,250000,10\n",
    ] {
        let meant = parse(whole.as_bytes(), &Checks::default()).unwrap().records;
        for cut in (0..whole.len()).map(|end| &whole[..end]) {
            let read = parse(cut.as_bytes(), &Checks::default());
            assert!(
                read.ok().is_none_or(|read| cut.ends_with(['\r', '\n']) && meant.starts_with(&read.records)),
                "{cut}"
            );
        }
    }
    let total = Checks { expect_total: Some(500), ..Checks::default() };
    assert_eq!(amounts("from,to,amount\n0,21,500", &total), [500]);
    assert_refused("amount,from,to\n500,0,21", &total, 2, "cut short");
}

#[test]
fn a_file_with_zeroed_bytes_is_refused_wherever_they_lie() {
    let whole = b"Wages\nfrom,to,amount,payee name\n1,2,30,Ann Berg\n1,3,40,Bo Berg\n1,4,50,Cy Berg\n";
    for start in 0..whole.len() {
        for end in [start + 1, whole.len().min(start + 17), whole.len()] {
            let mut damaged = whole.to_vec();
            damaged[start..end].fill(0);
            let line = 1 + whole[..start].iter().filter(|byte| **byte == b'\n').count();
            assert_refused(damaged, &Checks::default(), line, "zero bytes");
        }
    }
}

#[test]
fn a_space_before_a_quotation_mark_is_refused() {
    for rows in
        ["1, 7, 2500, \"417\", rent\n", "1,8,3100, \"January, with bonus\"\n", "1,8,5,x,\u{a0}\"a\"\n"]
    {
        let file = format!("from,to,amount,reference,note\n{rows}");
        assert_refused(file, &Checks::default(), 2, "a space stands before a quotation mark");
    }
    let read = parse(format!("{HEADER}1,2,3,\" \"\"a\"\"\"\n").as_bytes(), &Checks::default());
    assert_eq!(read.unwrap().records, [transfer(1, 2, 3, "\"a\"")]);
}

#[test]
fn results_are_known_for_what_they_are_whichever_columns_they_have_lost() {
    let columns: Vec<_> =
        RESULTS.trim().split(',').zip("2,1,2,30,x,settled,5,0,ID,wages".split(',')).collect();
    for kept in 1..1 << 6 {
        let is_kept = |place: usize| (1..5).contains(&place) || kept >> place.saturating_sub(4) & 1 == 1;
        let (header, row): (Vec<_>, Vec<_>) =
            (0..10).filter(|place| is_kept(*place)).map(|place| columns[place]).unzip();
        let ignoring = Checks { ignored: RESULTS_OWN_COLUMNS.map(String::from).into(), ..Checks::default() };
        for (id, checks) in [ID, "any id"].into_iter().flat_map(|id| [(id, None), (id, Some(&ignoring))]) {
            let file = format!("{}\n{}\n", header.join(","), row.join(",").replace("ID", id));
            let problems = parse(file.as_bytes(), checks.unwrap_or(&Checks::default())).unwrap_err();
            let is_named = problems.iter().any(|problem| problem.cause.contains("--only-refused"));
            assert!(is_named || checks.is_none(), "{file}{problems:?}");
        }
    }
}

#[test]
fn columns_with_the_names_of_results_are_harmless_if_no_job_could_have_filled_them() {
    for file in ["from,to,amount,name\n1,2,30,Al\n1,3,40,Bo\n", "line,from,to,amount\n1,1,2,30\n2,1,3,40\n"] {
        assert_eq!(amounts(file, &Checks::default()), [30, 40]);
    }
}

#[test]
fn a_payers_own_column_that_looks_like_a_result_can_be_ignored() {
    for (file, column) in [
        ("from,to,amount,name,status\n1,2,30,Al,not_sent\n".into(), "status"),
        (format!("line,id,from,to,amount\n1,{ID},1,2,30\n"), "id"),
    ] {
        assert_eq!(amounts(&file, &Checks { ignored: vec![column.into()], ..Checks::default() }), [30]);
    }
}

#[test]
fn a_column_that_may_change_what_is_paid_must_be_ignored_by_name() {
    for name in [
        "currency",
        "value_date",
        "status",
        "Payment Reference",
        "refrence",
        "Währung",
        "To account",
        "",
        "first payment",
        "extra payment",
        "payee account",
        "payee",
        "cost",
        "invoice total",
        "name 2",
    ] {
        let file = format!("from,to,amount,note,{name}\n1,2,30,x,\n1,2,40,x,77\n");
        assert_refused(&file, &Checks::default(), 1, "--ignore-column");
        let ignored = vec![if name.is_empty() { "5".into() } else { name.to_uppercase() }];
        assert_eq!(amounts(&file, &Checks { ignored, ..Checks::default() }), [30, 40]);
    }
}

#[test]
fn of_a_jobs_results_only_lines_refused_for_good_are_read() {
    let only_refused = |file: &str| {
        let mut layout = PaymentFile::new(true);
        let read = money_file::parse(file.as_bytes(), &mut layout, &Checks::default());
        read.map(|read| (read.records, layout.first_job)).map_err(|mut problems| problems.remove(0).cause)
    };
    let file = format!(
        "{RESULTS}2,1,2,30,,settled,5,0,{ID},wages\n3,1,2,40,'=17,frozen,5,1,{ID},wages\n4,1,2,50,18,frozen,5,2,{ID},wages\n"
    );
    assert_eq!(
        only_refused(&file),
        Ok((vec![transfer(1, 2, 40, "=17"), transfer(1, 2, 50, "18")], Some("wages".into())))
    );
    assert_refused(
        &file,
        &Checks { ignored: vec!["status".into()], ..Checks::default() },
        1,
        "--only-refused",
    );
    for status in ["unknown", "not_sent", "expired", "conflict", "unknown_payer", "used", ""] {
        let cause = only_refused(&format!("{file}4,1,2,50,,{status},,,,wages\n")).unwrap_err();
        assert!(cause.contains("finish its job"), "{cause}");
    }
    assert!(only_refused(&format!("{file}4,1,2,50,,frozen,6,0,y,rent\n")).unwrap_err().contains("one job"));
    assert!(
        only_refused(&format!("{file}3,1,7,40,,frozen,5,1,{ID},wages\n")).unwrap_err().contains("paid twice")
    );
    assert!(only_refused(&file.replace(",name\n", "\n")).unwrap_err().contains("Run that job again"));
}

#[test]
fn details_that_are_malformed_or_unclear_are_refused_unless_they_are_ignored() {
    for (columns, rows, line, cause) in [
        ("tag", "1,2,3,payroll".to_owned(), 2, "a tag is a UUID"),
        ("digest", "1,2,3,abc".into(), 2, "64 hexadecimal digits"),
        ("return", "1,2,3,true".into(), 2, "needs the tag"),
        ("return,tag", format!("1,2,3,maybe,{ID}"), 2, "true, false or nothing"),
        ("uetr,tag", format!("1,2,3,{ID},{}", "f".repeat(32)), 2, "only one of them"),
        ("tag,tag", "1,2,3,,".into(), 1, "more than one column"),
        ("linked_group", "1,2,3,a\n1,2,3,\n1,2,3,a".into(), 4, "next to each other"),
    ] {
        let file = format!("from,to,amount,{columns}\n{rows}\n");
        assert_refused(&file, &Checks::default(), line, cause);
        let ignored = columns.split(',').take(1).map(Into::into).collect();
        assert_eq!(amounts(&file, &Checks { ignored, ..Checks::default() })[0], 3);
    }
    let trimmed_results = format!("from,to,amount,name,tag\n1,2,3,wages,{ID}\n");
    assert_refused(trimmed_results, &Checks::default(), 1, "some columns deleted");
}

#[test]
fn results_give_back_the_details_of_their_file() {
    let read = |rows: &str| {
        let (file, mut layout) =
            (format!("from,to,amount,tag,digest,return,linked_group\n{rows}"), PaymentFile::new(false));
        let records = money_file::parse(file.as_bytes(), &mut layout, &Checks::default()).unwrap().records;
        Vec::from_iter(layout.details.into_lines(records, false).map(|line| line.detail))
    };
    let digest = "ab".repeat(32);
    let first = read(&format!(
        "1,2,3,{ID},{digest},TRUE,a\n1,2,3,,,,a\n1,2,3,,,,b\n1,2,3,{ID},,,b\n1,2,3,,,,b\n1,2,3,,,,c\n1,2,3\n"
    ));
    assert!(first.iter().map(|detail| detail.linked).eq([true, false, true, true, false, false, false]));
    assert!(first[0].is_return && first[0].digest.is_some() && first[3].tag.is_some());
    let rows = details::cells(first.iter(), 2..)
        .map(|cells| format!("1,2,3,{}\n", cells.map(Option::unwrap_or_default).join(",")));
    assert_eq!(read(&rows.collect::<String>()), first);
}
