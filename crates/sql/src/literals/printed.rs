//! Reads a date or a time just as Berth prints it, also one that is out of a literal's range, such as `25:00:00`.

use super::calendar::{DAY_US, Date, SECOND_US};

pub fn clock(text: &str) -> Option<i64> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let push = |sum: i64, part: &str| sum.checked_mul(60)?.checked_add(part.parse::<u32>().ok()?.into());
    let us: u32 = format!("{fraction:0<6}").parse().ok()?;
    Some(whole.split(':').try_fold(0, push)?.saturating_mul(SECOND_US).saturating_add(us.into()))
}

pub fn date(text: &str) -> Option<i32> {
    Some(match timestamp(text)? {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        us => us.div_euclid(DAY_US) as i32,
    })
}

/// With an offset only if that is `+00`.
pub fn timestamp(text: &str) -> Option<i64> {
    let (text, is_before_christ) = match text {
        "-infinity" => return Some(i64::MIN),
        "infinity" => return Some(i64::MAX),
        _ => text.strip_suffix(" BC").map_or((text, false), |rest| (rest, true)),
    };
    let (date, time) = text.trim_end_matches("+00").split_once(' ').unwrap_or((text, "0"));
    let parts: Option<Vec<_>> = date.split('-').map(|part| part.parse::<u32>().ok().map(i64::from)).collect();
    let [year, month, day] = parts?[..] else { return None };
    let days = Date { year: if is_before_christ { 1 - year } else { year }, month, day }.days();
    days.checked_mul(DAY_US)?.checked_add(clock(time)?)
}
