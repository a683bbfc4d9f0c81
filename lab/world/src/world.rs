use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Continent {
    #[serde(rename = "na")]
    NorthAmerica,
    #[serde(rename = "eu")]
    Europe,
    #[serde(rename = "as")]
    Asia,
    #[serde(rename = "sa")]
    SouthAmerica,
    #[serde(rename = "oc")]
    Oceania,
    #[serde(rename = "af")]
    Africa,
}

impl Continent {
    pub const ALL: [Self; 6] =
        [Self::NorthAmerica, Self::Europe, Self::Asia, Self::SouthAmerica, Self::Oceania, Self::Africa];

    pub fn code(self) -> &'static str {
        ["na", "eu", "as", "sa", "oc", "af"][self as usize]
    }

    pub fn from_code(code: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|continent| continent.code().eq_ignore_ascii_case(code))
    }

    /// Relative to the other continents that a world has.
    fn publisher_weight(self) -> f64 {
        [44.0, 33.0, 16.0, 4.0, 3.0, 1.0][self as usize]
    }
}

impl fmt::Display for Continent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.code())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct City {
    /// What selectors, workloads and node names call it, such as `san-jose`.
    pub id: String,
    /// What people call it.
    pub name: String,
    pub continent: Continent,
    pub lat: f64,
    pub lon: f64,
    /// Zero in a city that scaling has emptied. Workloads and faults may still name it.
    pub servers: usize,
    pub intake: bool,
    /// Of its wide-area link, each way.
    pub mbit_s: f64,
    /// Whatever its wide-area paths lose, they lose in spells of about this length.
    pub burst_ms: Option<f64>,
}

impl City {
    pub fn has_nodes(&self) -> bool {
        self.servers > 0 || self.intake
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    #[serde(alias = "server")]
    Edge,
    Intake,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// `tokyo-3` (counted from 0) or `tokyo-intake`.
    pub name: String,
    pub role: Role,
    pub city: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Map")]
pub struct World {
    cities: Vec<City>,
    round_trips_ms: Vec<Vec<f64>>,
    #[serde(skip)]
    nodes: Vec<Node>,
    #[serde(skip)]
    intakes: Vec<usize>,
}

/// The part of a world that the rest follows from.
#[derive(Deserialize)]
pub(crate) struct Map {
    pub cities: Vec<City>,
    pub round_trips_ms: Vec<Vec<f64>>,
}

impl From<Map> for World {
    fn from(Map { cities, round_trips_ms }: Map) -> Self {
        let intakes: Vec<usize> = (0..cities.len()).filter(|&city| cities[city].intake).collect();
        let node = |city: usize, role, suffix: &dyn fmt::Display| Node {
            name: format!("{}-{suffix}", cities[city].id),
            role,
            city,
        };
        let mut nodes: Vec<Node> = intakes.iter().map(|&city| node(city, Role::Intake, &"intake")).collect();
        for (city, details) in cities.iter().enumerate() {
            nodes.extend((0..details.servers).map(|number| node(city, Role::Edge, &number)));
        }
        Self { cities, round_trips_ms, nodes, intakes }
    }
}

impl World {
    pub fn cities(&self) -> &[City] {
        &self.cities
    }

    /// The intakes first, so that an intake's node number is its stream, then the edges city by city.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// The city of each intake.
    pub fn intakes(&self) -> &[usize] {
        &self.intakes
    }

    pub fn servers(&self) -> usize {
        self.nodes.len() - self.intakes.len()
    }

    pub fn find_city(&self, id: &str) -> Result<usize> {
        (self.cities.iter().position(|city| city.id.eq_ignore_ascii_case(id.trim())))
            .ok_or_else(|| Error(format!("this world has no city `{id}`")))
    }

    pub fn round_trip_ms(&self, from_city: usize, to_city: usize) -> f64 {
        self.round_trips_ms[from_city][to_city]
    }

    pub fn one_way_ms(&self, from_city: usize, to_city: usize) -> f64 {
        self.round_trip_ms(from_city, to_city) / 2.0
    }

    /// Every intake's node number, the nearest to `city` first.
    pub fn nearest_intakes(&self, city: usize) -> Vec<usize> {
        let mut order: Vec<usize> = (0..self.intakes.len()).collect();
        let distance = |intake: usize| self.round_trip_ms(city, self.intakes[intake]);
        order.sort_by(|&a, &b| distance(a).total_cmp(&distance(b)));
        order
    }

    /// Each city's share of the publishers: its continent's, divided in proportion to servers.
    pub fn publisher_shares(&self) -> Vec<f64> {
        let servers = Continent::ALL.map(|continent| self.servers_on(continent).max(1) as f64);
        let weight = |city: &City| {
            city.continent.publisher_weight() * city.servers as f64 / servers[city.continent as usize]
        };
        let total: f64 = self.cities.iter().map(weight).sum();
        self.cities.iter().map(|city| weight(city) / total).collect()
    }

    /// The same world with its intakes in these cities.
    pub fn with_intakes(&self, ids: &[impl AsRef<str>]) -> Result<Self> {
        let mut cities = self.cities.clone();
        cities.iter_mut().for_each(|city| city.intake = false);
        for id in ids {
            let city = &mut cities[self.find_city(id.as_ref())?];
            if std::mem::replace(&mut city.intake, true) {
                return Err(Error(format!("`{}` is named twice: a city holds one intake at most", city.id)));
            }
        }
        self.with_cities(cities)
    }

    pub(crate) fn servers_on(&self, continent: Continent) -> usize {
        self.cities.iter().filter(|city| city.continent == continent).map(|city| city.servers).sum()
    }

    pub(crate) fn with_cities(&self, cities: Vec<City>) -> Result<Self> {
        Map { cities, round_trips_ms: self.round_trips_ms.clone() }.check()
    }
}
