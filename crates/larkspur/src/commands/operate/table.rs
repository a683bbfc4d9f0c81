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
