//! Holds a report to its scenario's goals.

use serde::Serialize;
use serde_json::Value;

use super::Figure;
use crate::scenario::Goal;

#[derive(Clone, Debug, Serialize)]
pub struct GoalResult {
    pub what: String,
    pub measured: Figure,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at_most: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at_least: Option<f64>,
    /// A goal whose figure was not measured is not met.
    pub met: bool,
}

impl GoalResult {
    /// It adds a warning for each figure that the goal names and the report does not have.
    pub(super) fn new(goal: &Goal, report: &Value, warnings: &mut Vec<String>) -> Self {
        let mut figure = |pointer: &String| match report.pointer(pointer) {
            Some(value) => Figure::from_json(value).0,
            None => {
                warnings
                    .push(format!("The goal `{}` names `{pointer}`, which is not in the report.", goal.what));
                f64::NAN
            }
        };
        let difference = figure(&goal.figure) - goal.minus.as_ref().map_or(0.0, &mut figure);
        let measured = (difference / goal.divided_by.as_ref().map_or(1.0, &mut figure) * 1e6).round() / 1e6;
        let met = measured.is_finite()
            && goal.at_most.is_none_or(|most| measured <= most)
            && goal.at_least.is_none_or(|least| measured >= least);
        Self {
            what: goal.what.clone(),
            measured: Figure(measured),
            at_most: goal.at_most,
            at_least: goal.at_least,
            met,
        }
    }

    pub(super) fn limit(&self) -> String {
        let most = self.at_most.map(|most| format!("at most {most}"));
        most.or(self.at_least.map(|least| format!("at least {least}"))).unwrap_or_default()
    }

    pub(super) fn value(&self) -> String {
        match self.measured.0.abs() {
            size if size.fract() == 0.0 => format!("{:.0}", self.measured),
            _ if self.at_least.is_some() => format!("{:.5}", self.measured),
            _ => format!("{:.2}", self.measured),
        }
    }
}
