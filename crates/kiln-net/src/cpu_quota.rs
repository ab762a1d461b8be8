//! Measures the use of the CPU quota that a container or a service manager gives this process.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kiln_liveness::QuotaSample;
use procfs::ProcessCGroup;
use procfs::process::Process;

/// The control groups of this process, which are found once because that takes a global kernel lock.
pub(crate) struct QuotaSampler {
    groups: Vec<ControlGroup>,
}

struct ControlGroup {
    files: GroupFiles,
    cpu_time: Option<Duration>,
}

enum GroupFiles {
    V1 { cpu: PathBuf, cpuacct: PathBuf },
    V2(PathBuf),
}

/// Parses the word at `index` of a file. The values for "no quota", `max` and -1, give `None`.
fn read_number(path: PathBuf, index: usize) -> Option<u64> {
    let text = read_to_string(path).ok()?;
    text.split_whitespace().nth(index)?.parse().ok()
}

impl GroupFiles {
    /// Returns the quota in cores and the group's total CPU time, if it has a quota.
    fn read_quota(&self) -> Option<(f64, Duration)> {
        let (quota_us, period_us, cpu_time) = match self {
            Self::V1 { cpu, cpuacct } => (
                read_number(cpu.join("cpu.cfs_quota_us"), 0)?,
                read_number(cpu.join("cpu.cfs_period_us"), 0)?,
                Duration::from_nanos(read_number(cpuacct.join("cpuacct.usage"), 0)?),
            ),
            Self::V2(directory) => (
                read_number(directory.join("cpu.max"), 0)?,
                read_number(directory.join("cpu.max"), 1)?,
                Duration::from_micros(read_number(directory.join("cpu.stat"), 1)?),
            ),
        };
        Some((quota_us as f64 / period_us as f64, cpu_time))
    }
}

impl Default for QuotaSampler {
    fn default() -> Self {
        let memberships = Process::myself().and_then(|process| process.cgroups());
        Self::new(
            Path::new("/sys/fs/cgroup"),
            &memberships.map_or(Vec::new(), |memberships| memberships.0),
        )
    }
}

impl QuotaSampler {
    fn new(root: &Path, memberships: &[ProcessCGroup]) -> Self {
        let files = memberships.iter().flat_map(|membership| {
            let paths = Path::new(membership.pathname.trim_start_matches('/')).ancestors();
            paths.filter_map(|path| match membership.hierarchy {
                0 => Some(GroupFiles::V2(root.join(path))),
                _ => (membership.controllers.iter().any(|name| name == "cpu")).then(|| {
                    GroupFiles::V1 {
                        cpu: root.join("cpu").join(path),
                        cpuacct: root.join("cpuacct").join(path),
                    }
                }),
            })
        });
        let groups = files.map(|files| ControlGroup {
            files,
            cpu_time: None,
        });
        Self {
            groups: groups.collect(),
        }
    }

    /// Returns the use of the smallest quota in the `interval` since the previous call.
    pub fn read_sample(&mut self, interval: Duration) -> Option<QuotaSample> {
        let samples = self.groups.iter_mut().filter_map(|group| {
            let previous_time = group.cpu_time.take();
            let (core_count, cpu_time) = group.files.read_quota()?;
            group.cpu_time = Some(cpu_time);
            Some(QuotaSample {
                core_count,
                used_core_count: cpu_time
                    .saturating_sub(previous_time?)
                    .div_duration_f64(interval),
            })
        });
        samples.min_by(|left, right| left.core_count.total_cmp(&right.core_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Samples a process in the group `/outer/inner`. `later_file` changes during the sample.
    fn sample_files(
        hierarchy: u32,
        files: &[(&str, &str)],
        later_file: (&str, &str),
    ) -> Option<(f64, f64)> {
        let root = tempfile::tempdir().unwrap();
        let write_file = |(name, text): &(&str, &str)| {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        };
        let membership = ProcessCGroup {
            hierarchy,
            controllers: Vec::from_iter((hierarchy > 0).then(|| "cpu".into())),
            pathname: "/outer/inner".into(),
        };
        let mut sampler = QuotaSampler::new(root.path(), &[membership]);
        files.iter().for_each(write_file);
        assert!(sampler.read_sample(Duration::from_secs(1)).is_none());
        write_file(&later_file);
        let sample = sampler.read_sample(Duration::from_secs(1))?;
        Some((sample.core_count, sample.used_core_count))
    }

    #[test]
    fn quota_of_an_ancestor_group_is_found() {
        for (limit, expected) in [
            ("50000 100000\n", Some((0.5, 0.25))),
            ("max 100000\n", None),
        ] {
            let files = [
                ("outer/inner/cpu.max", "max 100000\n"),
                ("outer/cpu.max", limit),
                ("outer/cpu.stat", "usage_usec 7\nuser_usec 1\n"),
            ];
            let later_file = ("outer/cpu.stat", "usage_usec 250007\nuser_usec 2\n");
            assert_eq!(sample_files(0, &files, later_file), expected);
        }
    }

    #[test]
    fn quota_of_a_version_1_container_is_at_the_root_of_its_mount() {
        for (quota_us, expected) in [("200000\n", Some((2.0, 1.5))), ("-1\n", None)] {
            let files = [
                ("cpu/cpu.cfs_quota_us", quota_us),
                ("cpu/cpu.cfs_period_us", "100000\n"),
                ("cpuacct/cpuacct.usage", "0\n"),
            ];
            let later_file = ("cpuacct/cpuacct.usage", "1500000000\n");
            assert_eq!(sample_files(1, &files, later_file), expected);
        }
    }
}
