use arrow::array::{Float64Array, Int32Array, Int64Array, StringArray, StringViewArray};
use arrow::compute::concat_batches;
use arrow::ipc::writer::StreamWriter;
use berth_sql::values::Encoder;
use berth_types::{ColumnType, GroupId, Layout, TableId};

use super::*;

fn table() -> Arc<Table> {
    let id = Column::new("id", ColumnType::Integer).not_null();
    let note = Column::new("note", ColumnType::Text);
    let (columns, layout) = (vec![id, note], Layout::Replicated);
    Arc::new(Table {
        id: TableId(1),
        name: "t".into(),
        columns,
        group: GroupId(1),
        layout,
        sort_by: Vec::new(),
        ..Table::default()
    })
}

fn rows() -> RecordBatch {
    let notes = [Some("a,\"b\"\\\r\n\tc"), Some(""), None, Some("\\N"), Some("\\."), Some("é\\")];
    let ids = Arc::new(Int32Array::from_iter_values(0..notes.len() as i32));
    RecordBatch::try_new(table().schema(), vec![ids, Arc::new(StringViewArray::from_iter(notes))]).unwrap()
}

fn decode(format: &Format, input: &[u8], piece_len: usize) -> Result<RecordBatch> {
    let mut decoder = decoder(Target::new(table(), &[], Default::default(), Default::default())?, format);
    let mut batches = Vec::new();
    for piece in input.chunks(piece_len).map(Some).chain([None]) {
        match piece {
            Some(piece) => decoder.push(piece),
            None => decoder.end(),
        }
        while let Some(batch) = decoder.next_batch()? {
            batches.push(batch);
        }
    }
    Ok(concat_batches(&table().schema(), &batches).unwrap())
}

fn stream(batch: &RecordBatch) -> Vec<u8> {
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn what_is_written_reads_back_however_it_is_cut() {
    let escaped = Some(Quoting { quote: b'"', escape: b'\\' });
    let checked = Dialect { header: Header::Checked, ..Dialect::csv() };
    for dialect in [Dialect::text(), checked, Dialect { quoting: escaped, ..Dialect::csv() }] {
        let (mut output, mut bytes) = (DelimitedWriter::new(dialect.clone()), Vec::new());
        if output.has_header() {
            output.header(&rows().schema(), &mut bytes);
        }
        let columns: Vec<_> = rows()
            .columns()
            .iter()
            .map(|column| Encoder::new(column, Form::Text, &Default::default()).unwrap())
            .collect();
        (0..rows().num_rows()).for_each(|row| output.row(&columns, row, &mut bytes));
        for piece_len in 1..=bytes.len() {
            assert_eq!(decode(&Format::Delimited(dialect.clone()), &bytes, piece_len), Ok(rows()));
        }
    }
}

#[test]
fn an_error_names_the_line_and_the_column() {
    for (input, message) in [
        ("1,\"a\nb\"\r\nx,c\n", "COPY t, line 3, column id: invalid input for type integer: \"x\""),
        ("1,a\n2", "COPY t, line 2, column note: the field is missing"),
        ("1,a,b\n", "COPY t, line 1: there are more than 2 fields"),
        (",a\n", "COPY t, line 1, column id: the value is NULL, and the column is NOT NULL"),
        ("1,a\n2,\"b\n", "COPY t, line 2: the input ends inside quotes or an escape: it was cut short"),
        ("\\.\n1,a\n", "COPY t, line 2: there is data after the end marker \\."),
    ] {
        let error = decode(&Format::Delimited(Dialect::csv()), input.as_bytes(), 3).unwrap_err();
        assert_eq!(error.message, message);
    }
}

#[test]
fn an_arrow_stream_that_is_cut_anywhere_is_refused() {
    let bytes = stream(&rows());
    assert_eq!(decode(&Format::Arrow, &bytes, 7), Ok(rows()));
    for len in 0..bytes.len() {
        assert_eq!(decode(&Format::Arrow, &bytes[..len], 64).unwrap_err().code, Code::BadCopyFormat, "{len}");
    }
}

#[test]
fn arrow_columns_are_matched_by_name_and_must_keep_their_values() {
    let load = |ids: ArrayRef| {
        let notes: ArrayRef = Arc::new(StringArray::from(vec!["a", "b"]));
        let batch = RecordBatch::try_from_iter([("note", notes), ("id", ids)]).unwrap();
        decode(&Format::Arrow, &stream(&batch), 1024).map_err(|error| error.message)
    };
    let loaded = load(Arc::new(Float64Array::from(vec![1.0, 2.0]))).unwrap();
    assert_eq!(loaded.column(0).as_ref(), &Int32Array::from(vec![1, 2]));
    let misfits: [ArrayRef; 4] = [
        Arc::new(Float64Array::from(vec![1.0, 2.5])),
        Arc::new(Int64Array::from(vec![1, 1 << 40])),
        Arc::new(Int64Array::from(vec![Some(1), None])),
        Arc::new(StringArray::from(vec!["1", "two"])),
    ];
    for ids in misfits {
        assert!(load(ids).unwrap_err().starts_with("COPY t, row 2, column id: "));
    }
}

#[test]
fn lines_end_as_the_first_one_does() {
    let (csv, text) = (Format::Delimited(Dialect::csv()), Format::Delimited(Dialect::text()));
    for piece_len in 1..20 {
        let notes = |format, input: &str| {
            let rows = decode(format, input.as_bytes(), piece_len).ok()?;
            let notes = arrow::array::AsArray::as_string_view(rows.column(1));
            Some(Vec::from_iter(notes.iter().flatten()).join("|"))
        };
        assert_eq!(notes(&csv, "1,a\r2,\"b\n\r\"\r3,c\r").unwrap(), "a|b\n\r|c");
        assert_eq!(notes(&csv, "1,a\r\n2,b\n3,c").unwrap(), "a|b|c");
        assert_eq!(notes(&text, "1\ta\\\r\r2\t\\\\.\r\\.\r").unwrap(), "a\r|\\.");
        for input in ["1,a\r2,b\n", "1,a\n2,b\rc\n", "1,a\r2,b\r\n"] {
            assert_eq!(notes(&csv, input), None, "{input:?}");
        }
        assert_eq!(notes(&text, "1\ta\\.\n2\tb\n"), None);
    }
}
