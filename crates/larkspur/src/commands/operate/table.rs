/// Prints rows in aligned columns. Control characters are replaced, so a cell cannot steer the terminal.
pub fn print<const N: usize>(
    headings: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> anyhow::Result<()> {
    let rows = rows.map(|row| row.map(|cell| cell.replace(char::is_control, "\u{fffd}")));
    let rows: Vec<_> = [headings.map(String::from)].into_iter().chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:0$}", width.min(60)));
        format!("{}\n", Vec::from_iter(cells).join("  ").trim_end())
    };
    print!("{}", String::from_iter(rows.iter().map(line)));
    crate::output::ensure_written()
}

pub fn joined(items: impl IntoIterator<Item = impl ToString>) -> String {
    let items = Vec::from_iter(items.into_iter().map(|item| item.to_string()));
    if items.is_empty() { "-".into() } else { items.join(",") }
}

/// An enum's variant, as the API names it.
pub fn word(variant: impl serde::Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().into()
}

pub fn ago(ms: u64) -> String {
    match ms {
        0..2_000 => format!("{ms} ms ago"),
        2_000..120_000 => format!("{} s ago", ms / 1_000),
        _ => format!("{} min ago", ms / 60_000),
    }
}

pub fn time(ms: u64) -> String {
    jiff::Timestamp::from_second((ms / 1000) as i64).unwrap_or(jiff::Timestamp::MAX).to_string()
}
