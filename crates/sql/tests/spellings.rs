//! Generated spellings, with what PostgreSQL made of them. `tests/sql/spellings.py` writes the file.

use berth_sql::literals::{self, Qualifier, Unit, Zone};
use berth_types::{Code, Result};

fn read(kind: &str, session: &str, text: &str) -> Result<String> {
    Ok(match kind {
        "date" => literals::date(text)?.to_string(),
        "time" => literals::time(text)?.to_string(),
        "timestamp" => literals::timestamp(text)?.to_string(),
        "timestamptz" => literals::timestamptz(text, &Zone::of_session(session)?)?.to_string(),
        "numeric(12,3)" => literals::decimal(text, 12, 3)?.to_string(),
        "float8" => format!("{:016x}", literals::float::<f64>(kind, text)?.to_bits()),
        "integer" => literals::integer::<i32>(kind, text)?.to_string(),
        "boolean" => literals::boolean(text)?.to_string(),
        _ => {
            let units: Vec<Unit> = kind.split(' ').filter_map(Unit::named).collect();
            let qualifier = match units[..] {
                [first, last] | [first @ last] => Qualifier { first, last, ..Qualifier::NONE },
                _ => Qualifier::NONE,
            };
            let interval = literals::interval(text, qualifier)?;
            format!("{} {} {}", interval.months, interval.days, interval.us)
        }
    })
}

#[test]
fn each_means_what_it_does_to_postgresql_or_is_unsupported() {
    let (mut wrong, mut agreed, mut unsupported) = (Vec::new(), 0, 0);
    for line in include_str!("spellings.tsv").lines() {
        let [kind, session, text, expected] = line.split('\t').collect::<Vec<_>>()[..] else {
            panic!("{line}")
        };
        match read(kind, session, text) {
            Ok(value) if value == expected => agreed += 1,
            Err(_) if expected.starts_with("error") => {}
            Err(error) if error.code == Code::Unsupported => unsupported += 1,
            other => wrong.push(format!("{line}\tbut {other:?}")),
        }
    }
    println!("{agreed} values agree, and {unsupported} are unsupported");
    assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong.join("\n"));
    assert!(agreed > 1000 && unsupported * 20 < agreed);
}
