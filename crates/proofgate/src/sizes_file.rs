//! Reads and writes a table of the banks' sizes, as a spreadsheet saves it in a text format.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, bail, ensure};
use proofgate_core::{BankId, BankSizes, WeightClasses, state::Roster};

use crate::files::read_bytes;

/// Each delimiter, with the thousands separator of the locales that use it.
const DELIMITERS: [(u8, Option<char>); 3] = [(b',', Some(',')), (b';', Some('.')), (b'\t', None)];
/// Every integer below this has an exact `f64`.
const MAX_SIZE: f64 = 1e15;

/// The cells of a row that are not empty, by column index.
struct Row {
    line: u64,
    cells: BTreeMap<usize, String>,
}

impl Row {
    fn get_cell(&self, column: usize) -> &str {
        self.cells.get(&column).map_or("", String::as_str)
    }

    fn has_number(&self, column: usize) -> bool {
        self.get_cell(column).parse::<f64>().is_ok()
    }
}

/// Where a table has its data.
struct TableLayout {
    first_row: usize,
    bank_column: usize,
    size_column: usize,
    last_column: usize,
    /// Whether a digit group after the size can be the rest of it, because commas also separate the cells.
    can_split_size: bool,
}

/// Reads the size of each bank from the CSV file at `path`.
pub fn read_sizes(path: &Path) -> anyhow::Result<BTreeMap<BankId, u64>> {
    let bytes = read_bytes(path)?;
    parse_sizes(&bytes).with_context(|| path.display().to_string())
}

/// Returns the table of the banks of `roster` that have a size, which [`read_sizes`] reads.
pub fn format_sizes(sizes: &BankSizes, roster: &Roster) -> String {
    let classes = WeightClasses::from_sizes(Some(sizes));
    let enrolled = (sizes.sizes.iter()).filter(|(bank, _)| roster.banks.contains_key(bank));
    let rows = enrolled.map(|(&bank, size)| {
        format!(
            "{bank},{size},{}\n",
            classes.get_class(bank).get_nominal_weight()
        )
    });
    ["bank,size,weight\n".to_owned()]
        .into_iter()
        .chain(rows)
        .collect()
}

fn parse_sizes(bytes: &[u8]) -> anyhow::Result<BTreeMap<BankId, u64>> {
    // A byte order mark selects UTF-16. Invalid bytes can only be in cells that are not read.
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    for (delimiter, separator) in DELIMITERS {
        let rows = split_rows(&text, delimiter)?;
        if let Some(layout) = find_layout(&rows, separator)? {
            return read_rows(&rows[layout.first_row..], &layout, separator);
        }
    }
    bail!("expected CSV text with the columns `bank` and `size`; in a spreadsheet, use Save As CSV")
}

fn split_rows(text: &str, delimiter: u8) -> csv::Result<Vec<Row>> {
    // Each line ends with LF, since the reader counts only those.
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let mut reader = csv::ReaderBuilder::new();
    reader
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true);
    let mut rows = Vec::new();
    for record in reader.from_reader(text.as_bytes()).records() {
        let record = record?;
        let position = record.position().expect("a reader sets the position");
        // The position precedes any empty lines.
        let skipped = text
            .bytes()
            .skip(position.byte() as usize)
            .take_while(|&byte| byte == b'\n');
        let cells = record.iter().map(|cell| cell.trim().to_owned()).enumerate();
        rows.push(Row {
            line: position.line() + skipped.count() as u64,
            cells: cells.filter(|(_, cell)| !cell.is_empty()).collect(),
        });
    }
    rows.retain(|row| !row.cells.is_empty());
    Ok(rows)
}

/// Finds the header, or else the first row of two cells that starts with a bank. Titles may precede both.
fn find_layout(rows: &[Row], separator: Option<char>) -> anyhow::Result<Option<TableLayout>> {
    for (index, header) in rows.iter().enumerate() {
        let bank_columns = list_columns(header, &["bankid", "bank", "id"]);
        let size_columns = list_columns(header, &["size"]);
        let (Row { line, cells }, data) = (header, &rows[index + 1..]);
        let has_two_columns = cells.len() == 2 && bank_columns.len() == 1;
        if bank_columns.is_empty() || (size_columns.is_empty() && !has_two_columns) {
            continue;
        }
        ensure!(
            size_columns.len() <= 1,
            "line {line}: several columns are named `size`; remove or rename all but one"
        );
        let bank_column = select_bank_column(header, &bank_columns, data, separator)?;
        let other = cells.keys().find(|&&column| column != bank_column);
        let size_column = *size_columns.first().or(other).expect("it has two columns");
        return Ok(Some(TableLayout {
            first_row: index + 1,
            bank_column,
            size_column,
            last_column: *cells.keys().last().expect("it has two columns"),
            can_split_size: separator == Some(',') && is_split_possible(data, size_column),
        }));
    }
    let read_data = |(first_row, Row { cells, .. }): (usize, &Row)| {
        let [bank_column, size_column] = Vec::from_iter(cells.keys().copied()).try_into().ok()?;
        parse_bank(&cells[&bank_column], separator)?;
        Some(TableLayout {
            first_row,
            bank_column,
            size_column,
            last_column: size_column,
            can_split_size: false,
        })
    };
    Ok(rows.iter().enumerate().find_map(read_data))
}

/// Lists the columns that `header` gives one of `names`, in the order of `names`.
fn list_columns(header: &Row, names: &[&str]) -> Vec<usize> {
    let list_named = |&name: &&str| {
        let cells = header.cells.iter();
        let named =
            cells.filter(|(_, cell)| cell.to_lowercase().replace([' ', '_', '-'], "") == name);
        Vec::from_iter(named.map(|(&column, _)| column))
    };
    names.iter().flat_map(list_named).collect()
}

/// Returns the one of `columns` that holds ids. `bank` may hold names, and `id` may hold row numbers.
fn select_bank_column(
    header: &Row,
    columns: &[usize],
    data: &[Row],
    separator: Option<char>,
) -> anyhow::Result<usize> {
    let parse_cell = |row: &Row, column| parse_bank(row.cells.get(&column)?, separator);
    let has_id = |&column: &usize| data.iter().any(|row| parse_cell(row, column).is_some());
    let mut with_ids = columns.iter().copied().filter(has_id);
    let selected = with_ids.next().unwrap_or(columns[0]);
    for other in with_ids {
        let differs = |row: &&Row| {
            parse_cell(row, other).is_some_and(|bank| parse_cell(row, selected) != Some(bank))
        };
        if let Some(Row { line, .. }) = data.iter().find(differs) {
            bail!(
                "line {line}: the columns {:?} and {:?} name different banks; remove or rename the one that does not hold the banks' ids",
                header.cells[&selected],
                header.cells[&other]
            );
        }
    }
    Ok(selected)
}

/// Returns false if the cell after the size is a number in each row, as in a column of numbers, and
/// one of them cannot be the rest of a size.
fn is_split_possible(data: &[Row], size_column: usize) -> bool {
    let is_number = |row: &Row| row.has_number(size_column + 1);
    !data.iter().all(is_number) || data.iter().all(|row| looks_split(row, size_column))
}

/// Returns whether the size and the cell after it have the form of one number, such as 60,000.
fn looks_split(row: &Row, size_column: usize) -> bool {
    let has_digits = |text: &str, counts: std::ops::RangeInclusive<usize>| {
        counts.contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit())
    };
    let next_cell = row.get_cell(size_column + 1);
    let (group, decimals) = next_cell.split_once('.').unwrap_or((next_cell, ""));
    has_digits(row.get_cell(size_column), 1..=3)
        && has_digits(group, 3..=3)
        && decimals.bytes().all(|byte| byte == b'0')
}

/// Returns whether `row` has its numbers one column later than `other`, up to the size, as after a name
/// with an unquoted comma.
fn looks_shifted(row: &Row, other: &Row, size_column: usize) -> bool {
    let has_text = |column| row.cells.contains_key(&column) && !row.has_number(column);
    row.has_number(size_column + 1)
        && (1..size_column)
            .any(|column| has_text(column - 1) && has_text(column) && other.has_number(column))
}

fn read_rows(
    rows: &[Row],
    layout: &TableLayout,
    separator: Option<char>,
) -> anyhow::Result<BTreeMap<BankId, u64>> {
    let mut sizes = BTreeMap::new();
    let unshifted_row = (rows.iter()).find(|row| !row.has_number(layout.size_column + 1));
    for row @ Row { line, cells } in rows {
        let (bank, size) = (
            row.get_cell(layout.bank_column),
            row.get_cell(layout.size_column),
        );
        let bank = parse_bank(bank, separator).with_context(|| {
            format!("line {line}: the bank is {bank:?}; expected an id, such as 17 or bank-17")
        })?;
        // An unquoted 60,000 would otherwise be read as 60.
        if let Some((_, cell)) = cells.range(layout.last_column + 1..).next() {
            bail!("line {line}: the cell {cell:?} is beyond the last column");
        }
        let next_cell = row.get_cell(layout.size_column + 1);
        ensure!(
            separator != Some(',')
                || !unshifted_row.is_some_and(|other| looks_shifted(
                    row,
                    other,
                    layout.size_column
                )),
            "line {line}: the size of bank {bank} is either {size} or {next_cell}; put each cell that has a comma in double quotes, or remove the column after `size`"
        );
        ensure!(
            !(looks_split(row, layout.size_column)
                && (layout.can_split_size
                    || (separator == Some(',') && next_cell.starts_with('0')))),
            "line {line}: the size of bank {bank} is either {size} or {size},{next_cell}; write sizes without separators, or remove the column after `size`"
        );
        let size = parse_whole_number(size, separator).filter(|&size| size > 0).with_context(|| {
            format!(
                "line {line}: the size of bank {bank} is {size:?}; expected a whole number from 1 to below {MAX_SIZE:e}, such as 60000, best without separators"
            )
        })?;
        ensure!(
            sizes.insert(bank, size).is_none(),
            "line {line}: bank {bank} is listed twice"
        );
    }
    ensure!(!sizes.is_empty(), "the table lists no bank");
    Ok(sizes)
}

fn parse_bank(cell: &str, separator: Option<char>) -> Option<BankId> {
    let cell = cell.to_lowercase();
    let id = cell
        .strip_prefix("bank")
        .map_or(&*cell, |id| id.trim_start_matches([' ', '-']));
    parse_whole_number(id, separator)?
        .try_into()
        .ok()
        .map(BankId)
}

/// Parses a whole number with any thousands separators, zero decimals or exponent. `1.234` and `1,234`
/// are ambiguous, so they need `separator`.
fn parse_whole_number(cell: &str, separator: Option<char>) -> Option<u64> {
    let cell = cell.replace(
        |character: char| " \u{a0}\u{202f}'’".contains(character),
        "",
    );
    let marks = Vec::from_iter(cell.matches(['.', ',']));
    let last_group = cell.rsplit(['.', ',']).next()?;
    let is_group =
        |group: &str| group.len() == 3 && group.bytes().all(|byte| byte.is_ascii_digit());
    let has_decimals = match marks[..] {
        [] => false,
        [mark] if is_group(last_group) => {
            (Some(mark.chars().next()?) == separator).then_some(false)?
        }
        [_] => true,
        [first, .., last] => first != last,
    };
    let (integer, decimals) = match has_decimals {
        true => (&cell[..cell.len() - last_group.len() - 1], last_group),
        false => (&*cell, ""),
    };
    // Indian grouping has two digits in all groups but the last.
    let mut groups = integer
        .split(['.', ','])
        .skip(1)
        .collect::<Vec<_>>()
        .into_iter()
        .rev();
    if !(groups.next().is_none_or(is_group) && groups.all(|group| (2..=3).contains(&group.len()))) {
        return None;
    }
    let point = if has_decimals { "." } else { "" };
    let number: f64 = format!("{}{point}{decimals}", integer.replace(['.', ','], ""))
        .parse()
        .ok()?;
    ((0.0..MAX_SIZE).contains(&number) && number.fract() == 0.0).then_some(number as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spreadsheet_formats_give_the_same_sizes() {
        let utf16 = "\u{feff}bank\tsize\r\n1\t1200000\r\n2\t4500\r\n".encode_utf16();
        for file in [
            &b"1,1200000\n2,4500"[..],
            b"\xef\xbb\xbfBank,Size\r\nbank-1,\"1,200,000\"\r\nBank 2,\"4,500\"\r\n,\r\n",
            b"Sizes, 2026;;\r;;\rName;Bank ID;Size\rZ\xfcrich, AG;1;1.200.000,00\rB;2;4.500\r",
            b",rows,bank\n\n, 1.2E+06 ,1E+00\n,4500.0,2.0\n",
            b"id,bank,size\n1,bank-1,1200000\n2,bank-2,4500",
            b"id,bank,size,branches\n2,Second Bank,4500,120\n1,First Bank,1200000,7",
            "sep=;\nMember;Rows\n1;1\u{a0}200\u{a0}000\n2;4'500\n".as_bytes(),
            &Vec::from_iter(utf16.flat_map(u16::to_le_bytes)),
        ] {
            let expected = [(BankId(1), 1_200_000), (BankId(2), 4_500)];
            assert_eq!(
                parse_sizes(file).unwrap(),
                expected.into(),
                "{}",
                file.escape_ascii()
            );
        }
    }

    #[test]
    #[should_panic(expected = "known issue: a column of text and numbers is refused")]
    fn known_issue_column_of_text_and_numbers_is_accepted() {
        parse_sizes(b"bank,name,code,size,branches\n1,First,n/a,60000,12\n2,Second,3,4500,n/a")
            .expect("known issue: a column of text and numbers is refused");
    }

    #[test]
    fn invalid_or_ambiguous_cell_is_named_with_its_line() {
        for (file, expected) in [
            (
                "bank,size\r\n\r\n1,4.500",
                r#"line 3: the size of bank 1 is "4.500""#,
            ),
            ("bank\tsize\n1\t4,500", r#"is "4,500""#),
            ("1;4,5", r#"is "4,5""#),
            ("1,\"4,5,6\"", r#"is "4,5,6""#),
            ("1,5\n2,60,000", r#"line 2: the cell "000" is beyond"#),
            ("bank,size,comment\n1,60,000", "either 60 or 60,000"),
            ("bank,size,comment\n1,60,000.00", "either 60 or 60,000.00"),
            (
                "bank,name,branches,size,comment\n1,First, Inc.,12,60000\n2,Second,3,5000",
                "line 2: the size of bank 1 is either 12 or 60000",
            ),
            (
                "bank,size,comment\n1,300,\n2,4,500",
                "line 3: the size of bank 2 is either",
            ),
            (
                "id,bank,size\n1,2,5\n2,1,6",
                r#"line 2: the columns "bank" and "id""#,
            ),
            ("bank,size,Size\n1,5,6", "several columns are named `size`"),
            ("1,0", r#"is "0""#),
            ("1,-5", r#"is "-5""#),
            ("1,NaN", r#"is "NaN""#),
            ("1,5\n2,", r#"the size of bank 2 is """#),
            ("1,5\nTotal,5", r#"line 2: the bank is "Total""#),
            ("1,5\nbank-1,6", "line 2: bank 1 is listed twice"),
            ("bank,size\n", "lists no bank"),
            ("PK\x03\x04", "Save As CSV"),
        ] {
            let error = parse_sizes(file.as_bytes()).unwrap_err().to_string();
            assert!(error.contains(expected), "{file:?}: {error}");
        }
    }
}
