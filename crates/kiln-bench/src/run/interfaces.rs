//! Detects packets that this machine dropped before they left it.

use std::collections::BTreeMap;

use anyhow::{Context, Result};

const STATISTICS_PATH: &str = "/proc/net/dev";
/// The index of `tx_dropped` among an interface's columns.
const DROP_COLUMN_INDEX: usize = 11;

/// Each network interface's count of dropped outgoing packets.
pub(super) struct DropCounts(BTreeMap<String, u64>);

impl DropCounts {
    pub fn read() -> Result<Self> {
        let text = std::fs::read_to_string(STATISTICS_PATH)
            .with_context(|| format!("cannot read {STATISTICS_PATH}"))?;
        Ok(Self::parse(&text))
    }

    fn parse(text: &str) -> Self {
        let parse_line = |line: &str| {
            let (name, columns) = line.split_once(':')?;
            let count = columns.split_whitespace().nth(DROP_COLUMN_INDEX)?;
            Some((name.trim().to_owned(), count.parse().ok()?))
        };
        Self(text.lines().filter_map(parse_line).collect())
    }

    /// Describes the drops since `earlier`. RTP has no acknowledgements, so the check takes every
    /// packet sent as delivered, and a run with such drops is invalid.
    pub fn describe_drops_since(&self, earlier: &Self) -> Vec<String> {
        let describe_drops = |(name, count): (&String, &u64)| {
            let drop_count = count.saturating_sub(*earlier.0.get(name)?);
            (drop_count > 0).then(|| {
                format!(
                    "the generator's interface {name} dropped {drop_count} outgoing packets, which frames_lost may include"
                )
            })
        };
        self.0.iter().filter_map(describe_drops).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_new_outgoing_drops_are_reported() {
        let [earlier, later] = [(1, 5), (9, 12)].map(|(rx_dropped, tx_dropped)| {
            DropCounts::parse(&format!(
                "Inter-| Receive | Transmit\n\
                 lo: 0 0 0 {rx_dropped} 0 0 0 0 0 0 0 3 0 0 0 0\n\
                 eth0: 0 0 0 0 0 0 0 0 0 0 0 {tx_dropped} 0 0 0 0\n"
            ))
        });
        let problems = later.describe_drops_since(&earlier);
        assert_eq!(problems.len(), 1);
        assert!(problems[0].contains("eth0 dropped 7 "), "{problems:?}");
        assert!(DropCounts::read().unwrap().0.contains_key("lo"));
    }
}
