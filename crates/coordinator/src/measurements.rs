//! Measurements, as plans show them.

use std::time::Duration;

use berth_types::OperatorStats;

pub fn actual(stats: &OperatorStats) -> String {
    let mut text = match stats.starts {
        0 => return "never ran".into(),
        1 => format!("actual {} rows, cpu {}", stats.rows, time(stats.cpu_us)),
        runs => format!("actual {} rows in {runs} runs, cpu {}", stats.rows, time(stats.cpu_us)),
    };
    let sizes = [
        ("memory", stats.memory_bytes),
        ("read", stats.read_bytes),
        ("spilled", stats.spilled_bytes),
        ("read back", stats.read_back_bytes),
    ];
    for (name, bytes) in sizes.into_iter().filter(|(_, bytes)| *bytes > 0) {
        text += &match bytes {
            ..10_000 => format!(", {name} {bytes} B"),
            10_000..10_000_000 => format!(", {name} {} kB", bytes / 1000),
            _ => format!(", {name} {} MB", bytes / 1_000_000),
        };
    }
    text
}

pub fn time(microseconds: u64) -> String {
    format!("{:.1} ms", Duration::from_micros(microseconds).as_secs_f64() * 1000.0)
}
