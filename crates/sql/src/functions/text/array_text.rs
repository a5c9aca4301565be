//! An array as text, such as `{1,"a b",NULL}`.

/// Each item of an array costs about a hundred bytes while it is planned.
pub const ITEMS_MAX: usize = 1 << 20;

/// `None` if it is malformed, nested or too long.
pub fn items(text: &str) -> Option<Vec<Option<Vec<u8>>>> {
    let mut items = Vec::new();
    each_item(text, ITEMS_MAX, |item| items.push(item.map(Vec::from)))?;
    Some(items)
}

/// `None` if it turns out to be malformed or nested, or to have over `most` items.
///
/// It drops only the spaces that [`write_item`] puts in quotes.
pub fn each_item(text: &str, most: usize, mut visit: impl FnMut(Option<&str>)) -> Option<()> {
    let inside = text.trim_ascii().strip_prefix('{')?.strip_suffix('}')?;
    if inside.trim_ascii().is_empty() {
        return Some(());
    }
    let (mut chars, mut item) = (inside.chars(), String::new());
    for _ in 0..most {
        let (mut in_quotes, mut is_closed, mut is_bare, mut length) = (false, false, true, 0);
        let is_last = loop {
            match chars.next() {
                None if in_quotes => return None,
                None => break true,
                Some(more) if is_closed && more != ',' && !more.is_ascii_whitespace() => return None,
                Some('\\') => {
                    item.push(chars.next()?);
                    is_bare = false;
                }
                Some('"') if !in_quotes && length > 0 => return None,
                Some('"') => (is_closed, in_quotes, is_bare) = (in_quotes, !in_quotes, false),
                Some(quoted) if in_quotes => item.push(quoted),
                Some('{' | '}') => return None,
                Some(',') => break false,
                // It counts only if more of the item follows.
                Some(space) if space.is_ascii_whitespace() => {
                    item.extend((length > 0).then_some(space));
                    continue;
                }
                Some(other) => item.push(other),
            }
            length = item.len();
        };
        if is_bare && length == 0 {
            return None;
        }
        visit(Some(&item[..length]).filter(|item| !is_bare || !item.eq_ignore_ascii_case("null")));
        item.clear();
        if is_last {
            return Some(());
        }
    }
    None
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
