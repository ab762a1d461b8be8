//! A node's status in the Prometheus text format.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use kiln_protocol::node::{Histogram, NodeStatus};

/// Sample lines by family name and type, because a family's samples must be adjacent.
#[derive(Default)]
struct Families(BTreeMap<(String, &'static str), String>);

impl Families {
    fn add_sample(
        &mut self,
        kind: &'static str,
        family: &str,
        suffix: &str,
        labels: &str,
        value: impl Display,
    ) {
        let labels = if labels.is_empty() {
            String::new()
        } else {
            format!("{{{labels}}}")
        };
        *self.0.entry((family.to_owned(), kind)).or_default() +=
            &format!("kiln_{family}{suffix}{labels} {value}\n");
    }

    fn add_histogram(&mut self, family: &str, labels: &str, histogram: &Histogram) {
        let bounds = Histogram::BOUNDS_MS
            .iter()
            .map(|bound| (bound / 1000.0).to_string())
            .chain(["+Inf".to_owned()]);
        let mut count = 0;
        for (index, bound) in bounds.enumerate() {
            count += histogram.counts.get(index).unwrap_or(&0);
            let labels = format!("{labels},le=\"{bound}\"");
            self.add_sample(
                "histogram",
                family,
                "_bucket",
                labels.trim_start_matches(','),
                count,
            );
        }
        self.add_sample(
            "histogram",
            family,
            "_sum",
            labels,
            histogram.sum_ms / 1000.0,
        );
        self.add_sample("histogram", family, "_count", labels, count);
    }
}

/// Splits `name{labels}` into its name and labels.
fn split_labels(metric: &str) -> (&str, &str) {
    metric
        .trim_end_matches('}')
        .split_once('{')
        .unwrap_or((metric, ""))
}

pub(crate) fn encode_status(status: &NodeStatus) -> String {
    let mut families = Families::default();
    let node_labels = format!(
        "role=\"{}\",zone=\"{}\"",
        status.member.role().name(),
        status.member.zone
    );
    families.add_sample(
        "gauge",
        "ready",
        "",
        &node_labels,
        u8::from(status.is_ready),
    );
    families.add_sample(
        "gauge",
        "draining",
        "",
        &node_labels,
        u8::from(status.is_draining),
    );
    families.add_sample(
        "counter",
        "cpu_seconds_total",
        "",
        "",
        status.total_cpu_us() as f64 / 1e6,
    );
    if let Some(digest) = status.config_digest {
        families.add_sample("gauge", "cluster_file_digest", "", "", digest);
    }
    let problems: BTreeSet<_> = status
        .problems
        .iter()
        .map(|problem| {
            // The details of other kinds are unbounded, so they cannot be labels.
            let reason =
                (problem.kind == "node_avoided").then(|| format!(",reason={:?}", problem.detail));
            (&problem.kind, &problem.subject, reason.unwrap_or_default())
        })
        .collect();
    for (kind, subject, reason) in problems {
        // A worker chooses its own name.
        let subject = subject.replace(['\\', '"', '\n'], "_");
        families.add_sample(
            "gauge",
            "problem",
            "",
            &format!("kind=\"{kind}\",subject=\"{subject}\"{reason}"),
            1,
        );
    }
    for (metric, value) in &status.counters {
        let (name, labels) = split_labels(metric);
        families.add_sample("counter", &format!("{name}_total"), "", labels, value);
    }
    for (metric, value) in &status.gauges {
        let (name, labels) = split_labels(metric);
        families.add_sample("gauge", name, "", labels, value);
    }
    for (metric, histogram) in &status.histograms {
        let (name, labels) = split_labels(metric);
        let name = name.trim_end_matches("_ms");
        families.add_histogram(&format!("{name}_seconds"), labels, histogram);
    }
    families
        .0
        .into_iter()
        .map(|((family, kind), samples)| format!("# TYPE kiln_{family} {kind}\n{samples}"))
        .collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn families_are_grouped_and_buckets_are_cumulative() {
        let mut status = NodeStatus::default();
        status.counters.extend([
            ("requests{stage=\"asr\"}".into(), 2),
            ("requests{stage=\"tts\"}".into(), 3),
        ]);
        let histogram = status
            .histograms
            .entry("latency{stage=\"tts\"}".into())
            .or_default();
        for milliseconds in [1, 690, 60_000] {
            histogram.record(Duration::from_millis(milliseconds));
        }
        status.problems.push(kiln_protocol::node::Problem {
            kind: "node_avoided".into(),
            subject: "tts-0".into(),
            detail: "its link loses packets".into(),
        });
        let text = encode_status(&status);
        for expected in [
            "kiln_problem{kind=\"node_avoided\",subject=\"tts-0\",reason=\"its link loses packets\"} 1\n",
            "# TYPE kiln_requests_total counter\nkiln_requests_total{stage=\"asr\"} 2\nkiln_requests_total{stage=\"tts\"} 3\n",
            "kiln_latency_seconds_bucket{stage=\"tts\",le=\"0.7\"} 2\n",
            "kiln_latency_seconds_bucket{stage=\"tts\",le=\"+Inf\"} 3\n",
            "kiln_latency_seconds_sum{stage=\"tts\"} 60.691\n",
        ] {
            assert!(text.contains(expected), "{expected:?} is not in {text}");
        }
    }
}
