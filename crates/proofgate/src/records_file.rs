//! Reads the columns of a bank's records from a CSV file. Every row is read, or the error names its line.

use std::borrow::Cow;

use anyhow::{Context, bail, ensure};
use csv::{Reader, ReaderBuilder, StringRecord};
use proofgate_query::{Category, Column, ColumnSpec};

const DELIMITERS: [u8; 3] = *b",;\t";
/// How R, spreadsheets, databases and Python write a missing value. `pandas.read_csv` takes these as missing too.
const MISSING_CELLS: [&str; 13] = [
    "", "NA", "N/A", "n/a", "#N/A", "<NA>", "NULL", "null", "None", "NaN", "nan", "-NaN", "-nan",
];
/// The first words of a spreadsheet's last row, if that sums the others.
const TOTAL_LABELS: [&str; 5] = ["total", "totals", "subtotal", "grand total", "sum"];

/// The text of a CSV file whose first line names the columns.
pub struct RecordsFile<'a>(Cow<'a, str>);

impl<'a> RecordsFile<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        // A byte order mark selects UTF-16. Invalid bytes matter only in a cell that is read.
        Self(encoding_rs::UTF_8.decode(bytes).0)
    }

    fn create_reader(&self, delimiter: u8) -> Reader<&[u8]> {
        let mut builder = ReaderBuilder::new();
        (builder
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true))
        .from_reader(self.0.as_bytes())
    }

    fn read_header(&self, delimiter: u8) -> Vec<String> {
        let header = self
            .create_reader(delimiter)
            .into_records()
            .flatten()
            .next();
        header.iter().flatten().map(|it| it.trim().into()).collect()
    }

    /// Returns the delimiter with which the header has the column `name`, and the index of that.
    fn find_column(&self, name: &str) -> anyhow::Result<(u8, usize)> {
        for delimiter in DELIMITERS {
            let header = self.read_header(delimiter);
            if let Some(index) = header.iter().position(|it| it == name) {
                let is_unique = header[index + 1..].iter().all(|it| it != name);
                ensure!(is_unique, "it has two columns {name:?}");
                return Ok((delimiter, index));
            }
        }
        let line = self.0.split(['\r', '\n']).find(|it| !it.is_empty());
        let line = String::from_iter(line.unwrap_or("").chars().take(200));
        bail!(
            "it has no column {name:?}; its first line must name the columns, between commas, semicolons or tabs, and begins with {line:?}"
        )
    }

    pub fn has_columns<'b>(&self, names: impl IntoIterator<Item = &'b str>) -> bool {
        names.into_iter().all(|name| self.find_column(name).is_ok())
    }

    /// Returns the result of `parse` for each trimmed cell of the column `name`.
    fn parse_cells<T>(
        &self,
        name: &str,
        mut parse: impl FnMut(&str) -> anyhow::Result<T>,
    ) -> anyhow::Result<Vec<T>> {
        let (text, (delimiter, index)) = (&*self.0, self.find_column(name)?);
        let (header, mut reader) = (self.read_header(delimiter), self.create_reader(delimiter));
        let newline = if text.contains('\n') { '\n' } else { '\r' };
        let count_lines = |text: &str| text.matches(newline).count();
        let (mut values, mut record) = (Vec::new(), StringRecord::new());
        // The offset after the last cell of the previous row.
        let mut previous_end = None;
        while reader.read_record(&mut record)? {
            let end = reader.position().byte() as usize;
            let row = text[previous_end.unwrap_or(0)..end].trim_start_matches(['\r', '\n']);
            let start = end - row.len();
            let find_line = || count_lines(&text[..start]) + 1;
            // The reader ends an open quotation at the next quotation mark or at the end of the file, without an error.
            for cell in record.iter().filter(|cell| cell.contains(['\r', '\n'])) {
                ensure!(
                    row.contains(&format!("\"{}\"", cell.replace('"', "\"\""))),
                    "line {} has a cell that begins with a quotation mark and does not end with one; close it, or remove it",
                    find_line()
                );
            }
            let row = row.trim_end_matches(['\r', '\n']);
            let Some(gap_start) = previous_end.replace(start + row.len()) else {
                continue;
            };
            if header.len() == 1 {
                // The reader skips empty lines, as which a spreadsheet saves the empty cells of a single column.
                for _ in 1..count_lines(&text[gap_start..start]) {
                    values.push(parse("")?);
                }
            } else if record.len() == 1 && row.trim().is_empty() {
                continue;
            }
            ensure!(
                record.len() == header.len(),
                "line {} has {} cells, but the header has {}; a cell with a {:?} needs quotation marks",
                find_line(),
                record.len(),
                header.len(),
                char::from(delimiter)
            );
            let is_header = header.len() > 1 && record.iter().map(str::trim).eq(&header);
            ensure!(
                !is_header,
                "line {} repeats the header; remove it",
                find_line()
            );
            let is_total = header.len() > 1
                && has_total_label(record[0].trim())
                && (text[end..].bytes())
                    .all(|it| it.is_ascii_whitespace() || [delimiter, b'"'].contains(&it));
            ensure!(
                !is_total,
                "line {} begins like a row of totals; remove it, or move it up if it is a record",
                find_line()
            );
            let cell = record[index].trim();
            let describe = || format!("column {name:?} has {cell:?} in line {}", find_line());
            values.push(parse(cell).with_context(describe)?);
        }
        ensure!(
            header.len() > 1 || count_lines(&text[previous_end.unwrap_or(0)..]) <= 1,
            "its only column ends with empty lines, which may or may not be records; remove them, or write NA for each missing value"
        );
        Ok(values)
    }

    /// Returns the numbers of the column `name`, with NaN for a missing one.
    ///
    /// Between semicolons or tabs, the decimal mark is a point or a comma. The other one separates thousands in those
    /// locales, so some cell must show which it is.
    pub fn read_numbers(&self, name: &str) -> anyhow::Result<Vec<f64>> {
        let allows_comma = self.find_column(name)?.0 != b',';
        let (mut decimal_mark, mut example, mut is_ambiguous) = (None, None, allows_comma);
        let values = self.parse_cells(name, |cell| {
            let mark = cell
                .chars()
                .find(|&it| it == '.' || (it == ',' && allows_comma));
            let number = match cell {
                "true" | "True" | "TRUE" => Ok(1.0),
                "false" | "False" | "FALSE" => Ok(0.0),
                _ if MISSING_CELLS.contains(&cell) => Ok(f64::NAN),
                _ if mark == Some(',') => cell.replace(',', ".").parse(),
                _ => cell.parse(),
            };
            let number = number
                .ok()
                .context("expected a number without thousands separators or a unit")?;
            if let Some(mark) = mark {
                let example = example.get_or_insert_with(|| cell.to_owned());
                ensure!(
                    *decimal_mark.get_or_insert(mark) == mark,
                    "expected the decimal mark of {example:?}, and no thousands separators"
                );
                is_ambiguous = is_ambiguous && may_group_thousands(cell, mark);
            }
            Ok(number)
        })?;
        if let Some(cell) = example.filter(|_| is_ambiguous) {
            bail!(
                "column {name:?} has {cell:?}, whose mark may separate decimals or thousands; save the file with commas between the cells, decimal points and no thousands separators"
            );
        }
        Ok(values)
    }

    /// Returns the column `name`, as `specification` needs it. A category such as `NA` is no missing value.
    pub fn read_column(&self, name: &str, specification: &ColumnSpec) -> anyhow::Result<Column> {
        if !specification.has_texts() {
            return self.read_numbers(name).map(Column::Numbers);
        }
        let is_listed =
            |cell: &&str| (specification.categories).contains(&Category::Text((*cell).into()));
        let missing_cells = Vec::from_iter(MISSING_CELLS.into_iter().filter(|it| !is_listed(it)));
        let parse_text = |cell: &str| {
            ensure!(
                !cell.contains(char::REPLACEMENT_CHARACTER),
                "expected UTF-8; in a spreadsheet, save the file as CSV UTF-8"
            );
            Ok(match cell {
                _ if missing_cells.contains(&cell) => None,
                _ if specification.has_ids() => {
                    let id = cell.parse::<i128>().ok();
                    Some(id.context("expected all digits of an integer")?.to_string())
                }
                _ => Some(cell.to_owned()),
            })
        };
        self.parse_cells(name, parse_text).map(Column::Texts)
    }
}

/// Returns whether `cell` begins with one of [`TOTAL_LABELS`] as whole words.
fn has_total_label(cell: &str) -> bool {
    TOTAL_LABELS.iter().any(|label| {
        cell.split_at_checked(label.len())
            .is_some_and(|(start, rest)| {
                start.eq_ignore_ascii_case(label)
                    && (rest.is_empty() || rest.starts_with([' ', ':']))
            })
    })
}

/// Returns whether the number in `cell` is also an integer whose thousands `mark` separates.
fn may_group_thousands(cell: &str, mark: char) -> bool {
    let parts = cell.trim_start_matches(['-', '+']).split_once(mark);
    parts.is_some_and(|(high, low)| {
        (1..=3).contains(&high.len())
            && !high.starts_with('0')
            && low.len() == 3
            && low.bytes().all(|it| it.is_ascii_digit())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_numbers(text: &str) -> String {
        match RecordsFile::new(text.as_bytes()).read_numbers("x") {
            Ok(values) => format!("{values:?}"),
            Err(error) => format!("{error:#}"),
        }
    }

    #[test]
    fn saved_forms_of_a_table_give_the_same_numbers() {
        for text in [
            "x,memo\n1.5,a\n,b\n1.234,c",
            "\u{feff}memo,x\r\n\"a\r\n\"\"é\"\"\",1.5\r\n\r\n  \r\n12\" disk,NA\r\n\"\",\"1.234\"\r\n\r\n",
            "\nx;memo\n1,5;a,b\n#N/A;\n1,234;c\n",
            "memo\tx\ra\t1.5\rb\tNULL\rc\t 1.234\r",
            "x\r\n1.5\r\n\r\n1.234\r\n",
            "x\r\r\n1.5\r\r\n\"\"\r\r\n1.234\r\r\n",
            "x\r1.5\r\r1.234",
            "memo,x\nTotal,1.5\n,\nSummer sale,1.234\n",
        ] {
            assert_eq!(read_numbers(text), "[1.5, NaN, 1.234]", "{text:?}");
        }
    }

    #[test]
    fn malformed_or_ambiguous_table_is_refused_with_its_cause() {
        for (text, expected) in [
            (
                "x,memo\r\n1,a\r\n\r\n2,\"Gift\r\n3,b\r\n",
                "line 4 has a cell that begins",
            ),
            (
                "x,memo\n1,\"Gift\n2,a\n3,\"b c\"\n4,d",
                "line 2 has a cell that begins",
            ),
            ("x,\"memo\n1,a\n", "line 1 has a cell that begins"),
            ("x,memo\n1,5,a\n", "line 2 has 3 cells"),
            ("x,memo\n1,a\nx,memo\n", "line 3 repeats the header"),
            (
                "x,memo\n\"1,234\",a\n",
                "has \"1,234\" in line 2: expected a number",
            ),
            ("x;memo\n12;a\n1.234;b\n", "decimals or thousands"),
            (
                "x;memo\n1.234;a\n1,5;b\n",
                "line 3: expected the decimal mark of \"1.234\"",
            ),
            ("x\n1\n\n", "ends with empty lines"),
            (
                "memo,x\ntotal,1\na,2\nTotal,3\n\n",
                "line 4 begins like a row of totals",
            ),
            ("memo,x\na,2\nTotal:,2\n", "row of totals"),
            ("memo;x\na;2\nSum of x;2\n;\n\"\";\n", "row of totals"),
            ("x,x\n", "two columns"),
            ("Report\nx,memo\n", "begins with \"Report\""),
            ("", "no column"),
        ] {
            let error = read_numbers(text);
            assert!(error.contains(expected), "{text:?}: {error}");
        }
    }

    #[test]
    fn listed_category_is_never_missing() {
        let specification = ColumnSpec {
            categories: vec![Category::Text("NA".into())],
            ..ColumnSpec::default()
        };
        let read_texts =
            |bytes: &[u8]| match RecordsFile::new(bytes).read_column("x", &specification) {
                Ok(Column::Texts(texts)) => format!("{texts:?}"),
                result => format!("{:#}", result.err().unwrap()),
            };
        let expected = r#"[Some("NA"), None, Some("web")]"#;
        assert_eq!(read_texts(b"x,memo\nNA,\xe9\nNaN,\nweb,\n"), expected);
        let wide = "\u{feff}x\nNA\nnan\nweb"
            .encode_utf16()
            .flat_map(u16::to_le_bytes);
        assert_eq!(read_texts(&Vec::from_iter(wide)), expected);
        assert!(read_texts(b"x\ncaf\xe9\n").contains("line 2: expected UTF-8"));
    }
}
