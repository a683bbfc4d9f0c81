//! Axes and lines in SVG.

use maud::{Markup, html};

use crate::report::summary::count;

pub(super) const WIDTH: f64 = 1000.0;
pub(super) const LEFT: f64 = 64.0;
const RIGHT: f64 = 24.0;

/// Maps values to pixels, and holds what is out of range at the edge.
#[derive(Clone, Copy)]
pub(super) struct Scale {
    pub least: f64,
    pub most: f64,
    pub pixels: (f64, f64),
    pub is_logarithmic: bool,
}

impl Scale {
    pub fn across(most: f64) -> Self {
        Self { least: 0.0, most, pixels: (LEFT, WIDTH - RIGHT), is_logarithmic: false }
    }

    /// From zero to a round number that holds every finite value.
    pub fn holding(values: impl Iterator<Item = f64>, pixels: (f64, f64)) -> Self {
        let most = values.filter(|value| value.is_finite()).fold(1.0, f64::max);
        let step = round_step(most, 4.0);
        Self { least: 0.0, most: (most / step).ceil() * step, pixels, is_logarithmic: false }
    }

    /// Logarithmic if a long tail would otherwise flatten the rest.
    pub fn for_latency(values: impl Iterator<Item = f64>, pixels: (f64, f64)) -> Self {
        let scale = Self::holding(values, pixels);
        if scale.most <= 2000.0 {
            return scale;
        }
        Self { least: 10.0, most: 10_f64.powf(scale.most.log10().ceil()), pixels, is_logarithmic: true }
    }

    pub fn place(&self, value: f64) -> f64 {
        let warp = |value: f64| if self.is_logarithmic { value.ln() } else { value };
        let share = (warp(value.clamp(self.least, self.most)) - warp(self.least))
            / (warp(self.most) - warp(self.least));
        ((self.pixels.0 + share * (self.pixels.1 - self.pixels.0)) * 10.0).round() / 10.0
    }

    pub fn ticks(&self, about: f64) -> Vec<f64> {
        let step = round_step(self.most, about);
        let next = |&tick: &f64| Some(if self.is_logarithmic { tick * 10.0 } else { tick + step });
        std::iter::successors(Some(self.least), next).take_while(|&tick| tick <= self.most * 1.0001).collect()
    }
}

/// A whole number that begins with 1, 2 or 5.
fn round_step(most: f64, steps: f64) -> f64 {
    let rough = (most / steps).max(1.0);
    let power = 10_f64.powf(rough.log10().floor());
    [1.0, 2.0, 5.0].into_iter().map(|digit| digit * power).find(|&step| step >= rough).unwrap_or(10.0 * power)
}

pub(super) struct Plot {
    pub x: Scale,
    pub y: Scale,
}

impl Plot {
    pub fn grid(&self, title: &str) -> Markup {
        html! {
            text.name x=(LEFT) y=(self.y.pixels.1 - 10.0) { (title) }
            @for tick in self.y.ticks(5.0) {
                @let y = self.y.place(tick);
                line x1=(self.x.pixels.0) x2=(self.x.pixels.1) y1=(y) y2=(y) {}
                text x=(LEFT - 8.0) y=(y + 4.0) text-anchor="end" { (count(tick as u64)) }
            }
        }
    }

    pub fn column(&self, value: f64, label: &str) -> Markup {
        let (x, (bottom, top)) = (self.x.place(value), self.y.pixels);
        html! {
            line x1=(x) x2=(x) y1=(top) y2=(bottom) {}
            text x=(x) y=(bottom + 18.0) text-anchor="middle" { (label) }
        }
    }

    /// It breaks where nothing was measured, and puts a red dot at the top for what never arrived.
    pub fn line(&self, class: &str, points: impl Iterator<Item = (f64, f64)>) -> Markup {
        let (mut path, mut never, mut is_joined) = (String::new(), Vec::new(), false);
        for (x, y) in points {
            if y.is_finite() {
                let point = format!("{} {}", self.x.place(x), self.y.place(y));
                path += &if is_joined { format!("L{point}") } else { format!("M{point}h0") };
            } else if y.is_infinite() {
                never.push(self.x.place(x));
            }
            is_joined = y.is_finite();
        }
        html! {
            path class=(class) d=(path) {}
            @for x in never { circle.bad cx=(x) cy=(self.y.pixels.1) r="3" { title { "never arrived" } } }
        }
    }
}

pub(super) fn legend(entries: &[(&str, &str)]) -> Markup {
    html! { p.legend { @for (class, label) in entries { span { i class={ "key " (class) } {} (label) } } } }
}
