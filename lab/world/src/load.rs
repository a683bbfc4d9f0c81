//! Reads a world from `cities.csv` and, if there is one, `rtt_ms.csv`.

use std::fmt::Display;
use std::path::Path;

use serde::Deserialize;

use crate::world::Map;
use crate::{City, Continent, Error, LINK_MBIT_S, Result, World};

pub(crate) const MAX_SERVERS: usize = 1_000_000;
const COLUMNS: &str = "city,continent,lat,lon,servers,intake";
pub(crate) const MAX_CITIES: usize = 1000;
const MAX_CITY_ID_BYTES: usize = 48;
const MAX_ROUND_TRIP_MS: f64 = 10_000.0;
const ROUND_TRIP_IN_CITY_MS: f64 = 0.3;
const EARTH_RADIUS_KM: f64 = 6371.0;

#[derive(Deserialize)]
struct Row {
    city: String,
    name: Option<String>,
    mbit_s: Option<f64>,
    burst_ms: Option<f64>,
    continent: String,
    lat: f64,
    lon: f64,
    servers: u32,
    intake: String,
}

impl World {
    /// Ninety cities, 4,000 servers and seven intakes, with round trips modelled from distance.
    pub fn built_in() -> Self {
        Self::parse(larkspur_cities::CSV, None).expect("the built-in world is valid")
    }

    /// What `--world` and `--servers` ask for.
    pub fn open(folder: Option<&Path>, servers: Option<usize>) -> Result<Self> {
        let world = folder.map_or_else(|| Ok(Self::built_in()), Self::load)?;
        match servers {
            Some(servers) => world.scaled(servers),
            None => Ok(world),
        }
    }

    pub fn load(folder: &Path) -> Result<Self> {
        let read = |path: &Path| std::fs::read_to_string(path).map_err(within(path.display()));
        let cities = read(&folder.join("cities.csv"))?;
        let round_trips = folder.join("rtt_ms.csv");
        let round_trips = round_trips.exists().then(|| read(&round_trips)).transpose()?;
        Self::parse(&cities, round_trips.as_deref()).map_err(within(folder.display()))
    }

    pub fn parse(cities_csv: &str, rtt_ms_csv: Option<&str>) -> Result<Self> {
        let cities = parse_cities(cities_csv).map_err(within("cities.csv"))?;
        let round_trips_ms = match rtt_ms_csv {
            Some(text) => parse_round_trips(text, &cities).map_err(within("rtt_ms.csv"))?,
            None => {
                cities.iter().map(|a| cities.iter().map(|b| modelled_round_trip_ms(a, b)).collect()).collect()
            }
        };
        Map { cities, round_trips_ms }.check()
    }
}

impl Map {
    pub(crate) fn check(self) -> Result<World> {
        let servers: usize = self.cities.iter().map(|city| city.servers).sum();
        if !(1..=MAX_SERVERS).contains(&servers) {
            return Err(Error(format!("a world has from 1 to {MAX_SERVERS} servers, not {servers}")));
        }
        if !self.cities.iter().any(|city| city.intake) {
            return Err(Error("a world needs at least one city with an intake".into()));
        }
        Ok(self.into())
    }
}

fn within<E: Display>(place: impl Display) -> impl FnOnce(E) -> Error {
    move |error| Error(format!("{place}: {error}"))
}

/// The lower-case header, and each row that is not blank with its line number.
fn parse_table(text: &str) -> Result<(csv::StringRecord, Vec<(u64, csv::StringRecord)>)> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let mut format = csv::ReaderBuilder::new();
    let delimiter = text.bytes().find(|byte| b",;\t".contains(byte)).unwrap_or(b',');
    format.delimiter(delimiter).has_headers(false).flexible(true).trim(csv::Trim::All);
    let mut rows = Vec::new();
    for row in format.from_reader(text.as_bytes()).records() {
        let row = row.map_err(|error| Error(error.to_string()))?;
        if row.iter().any(|cell| !cell.is_empty()) {
            rows.push((row.position().map_or(0, csv::Position::line), row));
        }
    }
    if rows.len() < 2 || rows.len() > MAX_CITIES + 1 {
        return Err(Error(format!("expected a header and from 1 to {MAX_CITIES} cities")));
    }
    let header: csv::StringRecord = rows.remove(0).1.iter().map(str::to_lowercase).collect();
    if header.len() == 1 {
        return Err(Error(format!(
            "the header `{}` is not separated by commas, semicolons or tabs",
            &header[0]
        )));
    }
    match rows.iter().find(|(_, row)| row.len() != header.len()) {
        Some((line, row)) => {
            Err(Error(format!("line {line} has {} cells, but the header has {}", row.len(), header.len())))
        }
        None => Ok((header, rows)),
    }
}

fn parse_cities(text: &str) -> Result<Vec<City>> {
    let (header, rows) = parse_table(text)?;
    if let Some(column) = COLUMNS.split(',').find(|&column| !header.iter().any(|name| name == column)) {
        return Err(Error(format!("the first row has no column `{column}`: it must name {COLUMNS}")));
    }
    let mut cities: Vec<City> = Vec::new();
    for (line, row) in rows {
        let city = parse_city(&header, &row).map_err(within(format!("line {line}")))?;
        if cities.iter().any(|earlier| earlier.id == city.id) {
            return Err(Error(format!("line {line}: `{}` is listed twice", city.id)));
        }
        cities.push(city);
    }
    Ok(cities)
}

fn parse_city(header: &csv::StringRecord, cells: &csv::StringRecord) -> Result<City> {
    let row: Row = cells.deserialize(Some(header)).map_err(|error| match error.kind() {
        csv::ErrorKind::Deserialize { err, .. } => match err.field().map(|column| column as usize) {
            Some(column) => Error(format!("{} `{}`: {}", &header[column], &cells[column], err.kind())),
            None => Error(err.kind().to_string()),
        },
        _ => Error(error.to_string()),
    })?;
    let id = row.city.to_lowercase();
    // Node names become folder names.
    let plain = id.chars().all(|letter| letter.is_alphanumeric() || "-_".contains(letter));
    if !plain || !(1..=MAX_CITY_ID_BYTES).contains(&id.len()) {
        return Err(Error(format!("city `{id}` must be 1 to {MAX_CITY_ID_BYTES} letters, digits, - or _")));
    }
    if id == "all" || id == "rest" || Continent::from_code(&id).is_some() {
        return Err(Error(format!("a city cannot be called `{id}`, which is a selector")));
    }
    let continent = Continent::from_code(&row.continent).ok_or_else(|| {
        Error(format!("continent `{}` is not one of na, eu, as, sa, oc and af", row.continent))
    })?;
    if !(row.lat.abs() <= 90.0 && row.lon.abs() <= 180.0) {
        return Err(Error(format!("lat {} and lon {} are not on Earth", row.lat, row.lon)));
    }
    let intake = match row.intake.to_lowercase().as_str() {
        "1" | "true" => true,
        "0" | "false" | "" => false,
        other => return Err(Error(format!("intake is 0 or 1, not `{other}`"))),
    };
    let name = row.name.unwrap_or(row.city);
    let (lat, lon, servers) = (row.lat, row.lon, row.servers as usize);
    let (mbit_s, burst_ms) = (row.mbit_s.unwrap_or(LINK_MBIT_S), row.burst_ms);
    if ![mbit_s, burst_ms.unwrap_or(1.0)].iter().all(|it| (0.1..=1000.0).contains(it)) {
        return Err(Error("`mbit_s` and `burst_ms` must be from 0.1 to 1000".into()));
    }
    Ok(City { id, name, continent, lat, lon, servers, intake, mbit_s, burst_ms })
}

fn parse_round_trips(text: &str, cities: &[City]) -> Result<Vec<Vec<f64>>> {
    let (header, rows) = parse_table(text)?;
    let missing = |what: &str, city: &City| {
        Error(format!("there is no {what} for `{}`: the first row and column name the cities", city.id))
    };
    let columns: Vec<usize> = (cities.iter())
        .map(|city| header.iter().position(|id| id == city.id).ok_or_else(|| missing("column", city)))
        .collect::<Result<_>>()?;
    let parse_row = |city: &City| {
        let (line, row) = rows
            .iter()
            .find(|(_, row)| row[0].to_lowercase() == city.id)
            .ok_or_else(|| missing("row", city))?;
        let parse_cell = |&column: &usize| {
            let cell = &row[column];
            cell.parse().ok().filter(|ms| (0.0..=MAX_ROUND_TRIP_MS).contains(ms)).ok_or_else(|| {
                Error(format!("line {line}: `{cell}` is not a round trip of 0 to {MAX_ROUND_TRIP_MS} ms"))
            })
        };
        columns.iter().map(parse_cell).collect()
    };
    cities.iter().map(parse_row).collect()
}

pub(crate) fn modelled_round_trip_ms(a: &City, b: &City) -> f64 {
    if a.id == b.id {
        return ROUND_TRIP_IN_CITY_MS;
    }
    let haversine = |degrees: f64| (degrees.to_radians() / 2.0).sin().powi(2);
    let chord = haversine(a.lat - b.lat)
        + a.lat.to_radians().cos() * b.lat.to_radians().cos() * haversine(a.lon - b.lon);
    let distance_km = 2.0 * EARTH_RADIUS_KM * chord.min(1.0).sqrt().asin();
    // Rounded, so that a seed replays whatever the platform's last digit of a sine.
    ((5.0 + 0.015 * distance_km) * 10.0).round() / 10.0
}
