use std::collections::{BTreeSet, HashSet};

use larkspur_world::Continent;

use super::BUILT_IN;
use crate::{Args, Harness, PUBLISHERS, Plan, Record, Report, Request, SECOND, Scenario};

fn plan(name: &str, seconds: f64, rate: Option<f64>) -> Plan {
    Plan::new(&Args { servers: Some(200), seconds: Some(seconds), rate, ..Args::scenario(name) }).unwrap()
}

fn requests(plan: &Plan, from_city: impl Fn(usize) -> bool) -> Vec<Request> {
    plan.requests(from_city).unwrap().map(Result::unwrap).collect()
}

#[test]
fn every_scenario_fits_any_world_and_names_figures_that_exist() {
    let folder = tempfile::tempdir().unwrap();
    let cities =
        "city,name,continent,lat,lon,servers,intake\nlima,Lima,sa,-12,-77,3,1\nquito,Quito,sa,0,-78,2,0\n";
    std::fs::write(folder.path().join("cities.csv"), cities).unwrap();
    for (name, _) in BUILT_IN {
        for (world, servers) in [(None, 1), (None, 60), (Some(folder.path().to_owned()), 5)] {
            let small =
                Args { seconds: Some(3.0), rate: Some(50.0), servers: Some(servers), ..Args::scenario(name) };
            let plan = Plan::new(&Args { world, ..small }).unwrap();
            assert!(plan.purges > 0 && plan.end_us < 60 * SECOND, "{name}");
            assert!(plan.readers.reads.iter().all(|read| (plan.start_us..plan.end_us).contains(&read.at_us)));
            let report = Report::new(&plan, &Record::default(), Harness::default());
            assert!(!report.goals.is_empty());
            assert!(report.harness.warnings.iter().all(|warning| !warning.contains("goal")), "{name}");
            assert!(report.to_html().contains(name) && report.to_string().contains("not judged"));
        }
    }
}

#[test]
fn a_small_large_world_has_fewer_publishers_unless_it_is_asked_for_them() {
    let publishers = |publishers| {
        let small =
            Args { servers: Some(40), seconds: Some(1.0), rate: Some(50.0), ..Args::scenario("large") };
        Plan::new(&Args { publishers, ..small }).unwrap().table.members().count()
    };
    assert_eq!([None, Some(1_000_000)].map(publishers), [2_000, 1_000_000]);
}

#[test]
fn the_load_has_the_stated_rate_and_shares() {
    let plan = plan("steady", 20.0, None);
    let all = requests(&plan, |_| true);
    assert!((59_000..61_000).contains(&plan.purges), "{}", plan.purges);
    assert!(all.is_sorted_by_key(|request| request.at_us));
    let share =
        |has: &dyn Fn(&Request) -> bool| all.iter().filter(|it| has(it)).count() as f64 / all.len() as f64;
    for (continent, expected) in Continent::ALL.into_iter().zip([0.44, 0.33, 0.16, 0.04, 0.03]) {
        assert!((share(&|it| plan.world.cities()[it.city].continent == continent) - expected).abs() < 0.015);
    }
    assert!(
        (share(&|it| it.soft) - 0.2).abs() < 0.02 && (share(&|it| it.urls.is_empty()) - 0.3).abs() < 0.02
    );
}

#[test]
fn the_load_is_the_same_however_it_is_split_and_differs_by_seed() {
    let plan = plan("burst", 1.0, None);
    let mut parts = [requests(&plan, |city| city % 2 == 0), requests(&plan, |city| city % 2 == 1)].concat();
    parts.sort_by_key(|request| (request.at_us, request.id));
    assert!(parts == requests(&plan, |_| true));
    let reseeded = Args { seed: 1, servers: Some(200), seconds: Some(1.0), ..Args::scenario("burst") };
    assert_ne!(Plan::new(&reseeded).unwrap().purges, plan.purges);
}

#[test]
fn a_variant_moves_the_burst() {
    let plan = plan("burst-tokyo", 2.0, None);
    let tokyo = plan.world.find_city("tokyo").unwrap();
    let there: usize = requests(&plan, |city| city == tokyo).iter().map(Request::purges).sum();
    assert!((70_000..80_000).contains(&there), "{there}");
    assert!(
        Plan::new(&Args::scenario("burst-atlantis")).unwrap_err().to_string().contains("no city `atlantis`")
    );
}

#[test]
fn an_overload_comes_from_three_heavy_publishers_in_its_own_phase() {
    let (heavy, others): (Vec<_>, Vec<_>) = requests(&plan("overload", 4.0, Some(100_000.0)), |_| true)
        .into_iter()
        .partition(|request| request.publisher >= PUBLISHERS);
    assert_eq!(heavy.iter().map(|request| request.publisher).collect::<BTreeSet<_>>().len(), 3);
    assert_eq!([&heavy, &others].map(|requests| requests[0].at_us / SECOND), [2, 0]);
}

#[test]
fn a_shrunken_long_split_keeps_its_shape_and_its_distinct_keys() {
    let plan = plan("long-split", 34.0, Some(2000.0));
    let spans: Vec<_> =
        plan.schedule.faults.iter().map(|it| (it.start_us / SECOND, it.end_us / SECOND)).collect();
    assert_eq!(spans, [(0, 1), (1, 31), (31, 36)]);
    let keys: HashSet<_> =
        requests(&plan, |_| true).into_iter().flat_map(|it| [it.urls, it.tags].concat()).collect();
    assert_eq!(keys.len() as u64, plan.purges);
}

#[test]
fn chaos_draws_every_kind_within_the_guarantees() {
    let (mut kinds, mut shapes) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..150 {
        let plan = Plan::new(&Args { seed, rate: Some(1.0), ..Args::scenario("chaos") }).unwrap();
        assert!(!plan.schedule.spoils_too_many_disks(), "seed {seed}");
        assert!(plan.end_us > plan.schedule.faults_end_us() + 30 * SECOND);
        kinds.extend(plan.schedule.faults.iter().map(|scheduled| scheduled.fault.name()));
        kinds.extend(plan.table.changes.iter().map(|change| format!("{:?}", change.wish.change)));
        shapes.insert((plan.world.servers(), plan.world.intakes().len()));
    }
    assert_eq!(kinds.len(), 24, "{kinds:?}");
    assert!(shapes.len() > 25);
}

#[test]
fn mistakes_in_a_scenario_are_named() {
    let load = "seconds = 5\nload = [{purges_per_s = 5}]\n";
    for (text, expected) in [
        ("seconds = 5".to_owned(), "no [[load]]"),
        ("seconds = 5\nload = [{purges_per_s = -1}]".to_owned(), "`purges_per_s` is from"),
        ("seconds = 9000\nload = [{purges_per_s = 1e6}]".to_owned(), "at most 1000000000 purges"),
        (format!("{load}fault = [{{fault = 'kill', where = 'all', for_ms = 1e12}}]"), "a fault's end"),
        ("seconds = 5\nload = [{purges_per_s = 1, from_s = 5}]".to_owned(), "`from_s` is from 0 to 4"),
        ("seconds = 5\nload = [{purges_per_s = 1, publishers = 0}]".to_owned(), "`publishers` is from 1"),
        (format!("{load}cities = 5000"), "at most 1000 cities"),
        (format!("{load}second = 3"), "unknown field `second`"),
        (format!("{load}fault = [{{fault = 'flood'}}]"), "not `flood`"),
        (format!("{load}fault = [{{fault = 'kill', where = '@moon'}}]"), "`@moon` is not"),
        (format!("{load}staleness_bounds_s = [1]"), "a staleness bound is from 2 to 10"),
        (format!("{load}change = [{{change = 'set_bound', at_ms = 1, publisher = 0}}]"), "needs `seconds`"),
        (format!("{load}change = [{{change = 'move_host', at_ms = 6e3, publisher = 0}}]"), "not within"),
        (format!("{load}phase = [{{name = 'late', from_s = 4, to_s = 9}}]"), "phase `late`"),
    ] {
        let plan = Scenario::parse("mine", &text).and_then(|it| Plan::of_scenario(it, &Args::default()));
        let message = format!("{:#}", plan.unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_users_text_stays_text_on_the_page() {
    let text = "about = '<script>alert(1)</script>'\nseconds = 1\nload = [{purges_per_s = 5}]";
    let plan = Plan::of_scenario(Scenario::parse("<b>", text).unwrap(), &Args::default()).unwrap();
    let page = Report::new(&plan, &Record::default(), Harness::default()).to_html();
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script") && !page.contains("http"));
}

#[test]
fn the_page_gives_the_rate_that_was_offered() {
    let plan = Plan::new(&Args { rate: Some(2000.0), servers: Some(20), ..Args::scenario("burst") }).unwrap();
    let mut report = Report::new(&plan, &Record::default(), Harness::default());
    report.purges_offered = 2000 * report.seconds as u64;
    assert!(report.to_html().contains("at 2,000 purges a second") && !report.about.contains("40,000"));
}

#[test]
fn the_timeline_shows_every_fault() {
    for count in [27, 200] {
        let faults = "{fault = 'loss', where = 'all', percent = 1, for_ms = 9},".repeat(count);
        let text = format!("seconds = 1\nload = [{{purges_per_s = 5}}]\nfault = [{faults}]");
        let plan = Plan::of_scenario(Scenario::parse("many", &text).unwrap(), &Args::default()).unwrap();
        let page = Report::new(&plan, &Record::default(), Harness::default()).to_html();
        assert_eq!(page.matches("<rect class=\"fault").count(), count);
    }
}

#[test]
fn a_harnesss_own_check_counts_in_the_total_and_in_the_goal() {
    let plan = Plan::new(&Args::scenario("chaos")).unwrap();
    let audit = ("audit", crate::Verdict { examined: 200, violations: 159, ..Default::default() });
    let report = Report::with_checks(&plan, &Record::default(), Harness::default(), [audit]);
    assert_eq!((report.safety_violations, report.goals[0].met), (159, false));
    assert_eq!(report.to_html().matches(">159").count(), 3, "its row, the total and the goal");
}
