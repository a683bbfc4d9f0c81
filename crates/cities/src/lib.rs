//! The cities that Larkspur knows by name.

/// Ninety cities. The last two columns, servers and intakes, make the lab's built-in world of them.
pub const CSV: &str = include_str!("cities.csv");

/// The latitude and longitude of a city such as `san-jose`.
pub fn location(city: &str) -> Option<(f64, f64)> {
    let mut columns =
        CSV.lines().map(|line| line.split(',')).find(|row| row.clone().next() == Some(city))?.skip(3);
    Some((columns.next()?.parse().ok()?, columns.next()?.parse().ok()?))
}
