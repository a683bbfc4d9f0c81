use larkspur_world::{Continent, Fault, Percentiles, Role, World};

const CITIES: &str = "city,name,continent,lat,lon,servers,intake\n\
                      a,A,na,0,0,6,1\nb,B,na,0,10,2,0\nc,C,eu,0,20,2,0\n";
const ROUND_TRIPS: &str = "city,a,b,c\na,0.2,20,100\nb,20,0.2,40\nc,100,40,0.2\n";

fn error(cities: &str, round_trips: Option<&str>) -> String {
    World::parse(cities, round_trips).unwrap_err().to_string()
}

#[test]
fn the_built_in_world_can_meet_the_promise() {
    let world = World::built_in();
    assert_eq!((world.cities().len(), world.servers(), world.intakes().len()), (90, 4000, 7));
    assert!(world.floor().by_city.iter().all(|floor| floor.p95 < larkspur_world::PROMISE_MS - 5.0));
}

#[test]
fn the_floor_takes_detours_through_cities_with_nodes() {
    let world = World::parse(CITIES, Some(ROUND_TRIPS)).unwrap();
    let floor = world.floor();
    assert_eq!(floor.direct, Percentiles { p50: 0.1, p95: 50.0, p99_9: 50.0 });
    assert_eq!(floor.pooled, Percentiles { p50: 0.1, p95: 30.0, p99_9: 30.0 });
    assert_eq!(floor.from_publisher.p99_9, 80.0);
    assert_eq!(world.scaled(2).unwrap().floor().pooled.p95, 50.0, "the city in between is empty");
}

#[test]
fn scaling_is_exact_and_keeps_intakes_and_continents() {
    let world = World::built_in();
    for servers in (1..200).chain([500, 3999, 4000, 10_000]) {
        let scaled = world.scaled(servers).unwrap();
        assert_eq!((scaled.servers(), scaled.intakes()), (servers, world.intakes()));
        let served = |continent: &Continent| {
            scaled.cities().iter().any(|city| city.continent == *continent && city.servers > 0)
        };
        assert_eq!(Continent::ALL.into_iter().filter(served).count(), servers.min(6));
        assert!((scaled.publisher_shares().iter().sum::<f64>() - 1.0).abs() < 1e-9);
    }
    let small = world.scaled(120).unwrap();
    assert!(small.cities().iter().filter(|city| city.servers > 0).count() <= 30);
    assert!(world.scaled(0).is_err());
}

#[test]
fn a_world_survives_serialisation() {
    let world = World::built_in().scaled(40).unwrap().with_intakes(&["lagos", "Sydney"]).unwrap();
    assert_eq!(serde_json::from_str::<World>(&serde_json::to_string(&world).unwrap()).unwrap(), world);
    assert_eq!(world.nodes()[0].name, "sydney-intake");
}

#[test]
fn files_read_the_same_however_they_were_saved() {
    let folder = tempfile::tempdir().unwrap();
    for newline in ["\r\n", "\r", " \n\n"] {
        for (name, text) in [("cities.csv", CITIES), ("rtt_ms.csv", ROUND_TRIPS)] {
            let saved = format!("\u{feff}{}", text.to_uppercase().replace(',', ", ").replace('\n', newline));
            std::fs::write(folder.path().join(name), saved).unwrap();
        }
        assert_eq!(World::load(folder.path()), World::parse(CITIES, Some(ROUND_TRIPS)));
    }
}

#[test]
fn a_broken_world_names_the_cause() {
    assert!(error(&CITIES.replace("eu", "xx"), None).contains("line 4: continent `xx`"));
    assert!(error(&CITIES.replace(",6,", ",many,"), None).contains("line 2: servers `many`"));
    assert!(error(&CITIES.replace("b,B", "a,B"), None).contains("`a` is listed twice"));
    assert!(error(&CITIES.replace("b,B", "../b,B"), None).contains("letters, digits"));
    assert!(error(&CITIES.replace("6,1", "6,0"), None).contains("at least one city with an intake"));
    assert!(error(&format!("Our cities,,,,,,\n{CITIES}"), None).contains("first row has no column `city`"));
    assert!(error(&CITIES.replace(',', "|"), None).contains("commas"));
    assert!([";", "\t"].iter().all(|delimiter| World::parse(&CITIES.replace(',', delimiter), None).is_ok()));
    assert!(error(CITIES, Some(&ROUND_TRIPS.replace("\nc,", "\nd,"))).contains("no row for `c`"));
    assert!(error(CITIES, Some(&ROUND_TRIPS.replace("40", "NaN"))).contains("not a round trip"));
}

#[test]
fn every_fault_reads_back_as_it_prints() {
    for fields in [
        r#""loss", "where": "as", "percent": 8, "burst_ms": 20"#,
        r#""partition", "sides": [["eu"], ["rest"]], "one_way": true"#,
        r#""delay", "where": "tokyo", "ms": 5, "jitter_ms": 1"#,
        r#""bandwidth", "where": "eu", "mbit_s": 10"#,
        r#""kill", "where": "all", "role": "edge", "percent": 10"#,
        r#""rollback", "where": "tokyo", "role": "intake", "count": 1"#,
        r#""clock_step", "where": "tokyo-3", "ms": -60000"#,
        r#""clock_rate", "where": "all", "count": 2, "ppm": -1000000"#,
        r#""sync_failure", "where": "london-intake""#,
    ] {
        let fault: Fault = format!(r#"{{"for_ms": 5, "fault": {fields}}}"#).parse().unwrap();
        assert_eq!(fault.to_string().parse(), Ok(fault.clone()));
        assert!(fields[1..].starts_with(&fault.name()));
        World::built_in().check(&fault).unwrap();
    }
}

#[test]
fn a_broken_fault_names_the_cause() {
    for (fields, cause) in [
        (r#""los""#, "one of loss, partition"),
        (r#""loss", "where": "eu""#, "missing field `percent`"),
        (r#""loss", "where": "eu", "percent": 101"#, "`percent` is from 0 to 100"),
        (r#""loss", "where": "eu", "percent": 1, "burst": 2"#, "no field `burst`"),
        (r#""loss", "where": "atlantis", "percent": 1"#, "`atlantis` is not"),
        (r#""partition", "sides": [["eu"]]"#, "from 2 to 100 sides"),
        (r#""clock_rate", "where": "eu", "ppm": -1000001"#, "`ppm` is from -1000000 to"),
        (r#""kill", "where": "eu", "count": 1.5"#, "count: invalid type"),
        (r#""kill", "where": "eu", "role": "relay""#, "unknown variant `relay`"),
    ] {
        let fault = format!(r#"{{"for_ms": 5, "fault": {fields}}}"#).parse::<Fault>();
        let error = fault.and_then(|fault| World::built_in().check(&fault)).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn victims_follow_the_seed_and_the_selector() {
    let world = World::built_in();
    let fault =
        r#"{"for_ms": 1, "fault": "kill", "where": "eu", "role": "edge", "count": 9}"#.parse().unwrap();
    let victims = world.victims(&fault, 1).unwrap();
    assert_eq!(victims.len(), 9);
    assert_eq!(victims, world.victims(&fault, 1).unwrap());
    assert_ne!(victims, world.victims(&fault, 2).unwrap());
    for node in victims.into_iter().map(|victim| &world.nodes()[victim]) {
        assert_eq!((node.role, world.cities()[node.city].continent), (Role::Edge, Continent::Europe));
    }
}

#[test]
fn turns_strike_each_node_once() {
    let world = World::built_in();
    let victims = |turn: u32| {
        let fault = format!(
            r#"{{"at_ms": {turn}, "for_ms": 1, "fault": "leave", "where": "eu", "percent": 30, "turn": {turn}}}"#
        );
        world.victims(&fault.parse().unwrap(), 1).unwrap()
    };
    let mut struck: Vec<_> = (0..5).flat_map(victims).collect();
    struck.sort_unstable();
    assert_eq!(struck, world.select("eu").unwrap());
}

#[test]
fn the_product_finds_each_built_in_city_where_the_world_has_it() {
    for city in World::built_in().cities() {
        assert_eq!(larkspur_cities::location(&city.id), Some((city.lat, city.lon)));
    }
    assert_eq!(["city", "atlantis"].map(larkspur_cities::location), [None; 2]);
}
