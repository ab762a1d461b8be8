//! Detects packets that this machine dropped before they left it.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use procfs::Current;
use procfs::net::InterfaceDeviceStatus;

/// Each network interface's count of dropped outgoing packets.
pub(super) struct DropCounts(BTreeMap<String, u64>);

impl DropCounts {
    pub fn read() -> Result<Self> {
        InterfaceDeviceStatus::current()
            .map(Self::from_status)
            .context("cannot read /proc/net/dev")
    }

    fn from_status(status: InterfaceDeviceStatus) -> Self {
        let devices = status.0.into_values();
        Self(
            devices
                .map(|device| (device.name, device.sent_drop))
                .collect(),
        )
    }

    /// Describes the drops since `earlier`. RTP has no acknowledgements, so the check takes every
    /// packet sent as delivered, and a generator with such drops is invalid.
    pub fn describe_drops_since(&self, earlier: &Self) -> Vec<String> {
        let describe_drops = |(name, count): (&String, &u64)| {
            let drop_count = count.saturating_sub(*earlier.0.get(name)?);
            (drop_count > 0)
                .then(|| format!("dropped {drop_count} outgoing packets at its interface {name}"))
        };
        self.0.iter().filter_map(describe_drops).collect()
    }
}

#[cfg(test)]
mod tests {
    use procfs::FromRead;

    use super::*;

    #[test]
    fn only_new_outgoing_drops_are_reported() {
        let [earlier, later] = [(1, 5), (9, 12)].map(|(rx_dropped, tx_dropped)| {
            let text = format!(
                "Inter-| Receive | Transmit\n\
                 lo: 0 0 0 {rx_dropped} 0 0 0 0 0 0 0 3 0 0 0 0\n\
                 eth0: 0 0 0 0 0 0 0 0 0 0 0 {tx_dropped} 0 0 0 0\n"
            );
            DropCounts::from_status(InterfaceDeviceStatus::from_read(text.as_bytes()).unwrap())
        });
        let problems = later.describe_drops_since(&earlier);
        assert_eq!(problems.len(), 1);
        assert!(
            problems[0].contains("7 outgoing packets at its interface eth0"),
            "{problems:?}"
        );
        assert!(DropCounts::read().unwrap().0.contains_key("lo"));
    }
}
