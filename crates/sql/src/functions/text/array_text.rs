//! An array as text, such as `{1,"a b",NULL}`.

/// Each item of an array costs about a hundred bytes while it is planned.
pub const ITEMS_MAX: usize = 1 << 20;

/// `None` if it is malformed, nested or too long.
pub fn items(text: &str) -> Option<Vec<Option<Vec<u8>>>> {
    let inside = text.trim().strip_prefix('{')?.strip_suffix('}')?.trim();
    let (mut items, mut item) = (Vec::new(), Vec::new());
    let (mut in_quotes, mut was_quoted) = (false, false);
    let mut bytes = inside.bytes().chain((!inside.is_empty()).then_some(b','));
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => item.push(bytes.next()?),
            b'"' => (in_quotes, was_quoted) = (!in_quotes, true),
            _ if in_quotes => item.push(byte),
            b'{' | b'}' => return None,
            b',' if items.len() == ITEMS_MAX => return None,
            b',' => {
                let value = if was_quoted { &item[..] } else { item.trim_ascii() };
                items.push((was_quoted || !value.eq_ignore_ascii_case(b"null")).then(|| value.to_vec()));
                item.clear();
                was_quoted = false;
            }
            b' ' if was_quoted || item.is_empty() => {}
            _ => item.push(byte),
        }
    }
    (!in_quotes && item.is_empty()).then_some(items)
}

/// One that is not NULL, in quotes if it needs them.
pub fn write_item(value: &[u8], out: &mut Vec<u8>) {
    let special = |byte: &u8| b"{},\"\\".contains(byte) || byte.is_ascii_whitespace();
    if !value.is_empty() && !value.eq_ignore_ascii_case(b"null") && !value.iter().any(special) {
        return out.extend(value);
    }
    out.push(b'"');
    for &byte in value {
        if byte == b'"' || byte == b'\\' {
            out.push(b'\\');
        }
        out.push(byte);
    }
    out.push(b'"');
}
