//! Divides this process's cores among the roles of a local cluster and the generator.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use anyhow::{Result, ensure};
use kiln_cluster::NodeKind;
use rustix::thread::CpuSet;

const PLATFORM_ROLES: [&str; 4] = ["gateway", "controller", "log", "worker"];
const PLATFORM: &str = "platform";
/// Includes the checker, the fault proxy and the claims server.
const GENERATOR: &str = "generator";

/// The value of `--cores`, such as `platform=0-3,8`.
#[derive(Clone, Debug)]
pub struct CoreAssignment {
    role: &'static str,
    cores: BTreeSet<usize>,
}

impl FromStr for CoreAssignment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, list) = text.split_once('=').ok_or("expected ROLE=CORES")?;
        let role = PLATFORM_ROLES
            .into_iter()
            .chain([PLATFORM, GENERATOR])
            .find(|role| *role == name.trim())
            .ok_or("expected the role platform, gateway, controller, log, worker or generator")?;
        let parse_core = |text: &str| text.trim().parse::<u16>().ok().map(usize::from);
        let mut cores = BTreeSet::new();
        for range in list.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            match (parse_core(first), parse_core(last)) {
                (Some(first), Some(last)) if first <= last => cores.extend(first..=last),
                _ => return Err("expected core numbers and ascending ranges, such as 0-3,8"),
            }
        }
        Ok(Self { role, cores })
    }
}

pub(crate) struct CorePlan {
    cores_by_role: BTreeMap<&'static str, CpuSet>,
    /// Used only by the targets of a `starve` fault with a `core_count`.
    pub reserved_cores: Vec<usize>,
}

impl CorePlan {
    /// Roles without an assignment share the `allowed_cores` that are neither assigned nor reserved.
    pub fn new(
        allowed_cores: &CpuSet,
        assignments: &[CoreAssignment],
        reserved_count: usize,
    ) -> Result<Self> {
        let allowed_cores = list_cores(allowed_cores);
        let mut free_cores = allowed_cores.clone();
        for CoreAssignment { role, cores } in assignments {
            ensure!(
                cores.iter().all(|core| allowed_cores.contains(core)),
                "--cores {role}: this process may use only the cores {allowed_cores:?}"
            );
            free_cores.retain(|core| !cores.contains(core));
        }
        ensure!(
            reserved_count <= free_cores.len(),
            "a fault's core_count is {reserved_count}, but only {} cores are unassigned",
            free_cores.len()
        );
        let reserved_cores = free_cores.split_off(free_cores.len() - reserved_count);
        let find_assignment = |role| {
            assignments
                .iter()
                .rfind(|assignment| assignment.role == role)
        };
        let mut cores_by_role = BTreeMap::new();
        for role in PLATFORM_ROLES.into_iter().chain([GENERATOR]) {
            let cores = find_assignment(role)
                .or(find_assignment(PLATFORM).filter(|_| role != GENERATOR))
                .map_or(build_core_set(&free_cores), |assignment| {
                    build_core_set(&assignment.cores)
                });
            ensure!(
                cores.count() > 0,
                "no core is left for the {role}; assign one with --cores {role}=CORES"
            );
            cores_by_role.insert(role, cores);
        }
        Ok(Self {
            cores_by_role,
            reserved_cores,
        })
    }

    pub fn get_generator_cores(&self) -> CpuSet {
        self.cores_by_role[GENERATOR]
    }

    pub fn get_node_cores(&self, kind: NodeKind) -> CpuSet {
        let cores = self.cores_by_role.get(kind.command());
        cores.copied().unwrap_or(self.get_generator_cores())
    }
}

pub(super) fn list_cores(cores: &CpuSet) -> Vec<usize> {
    (0..CpuSet::MAX_CPU)
        .filter(|&core| cores.is_set(core))
        .collect()
}

pub(super) fn build_core_set<'a>(cores: impl IntoIterator<Item = &'a usize>) -> CpuSet {
    let mut set = CpuSet::new();
    cores.into_iter().for_each(|&core| set.set(core));
    set
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan_cores(assignments: &[&str], reserved_count: usize) -> Result<CorePlan> {
        let assignments: Vec<_> = assignments
            .iter()
            .map(|text| text.parse().unwrap())
            .collect();
        CorePlan::new(
            &build_core_set(&[0, 1, 2, 3, 4, 5]),
            &assignments,
            reserved_count,
        )
    }

    #[test]
    fn generator_gets_the_cores_that_are_neither_assigned_nor_reserved() {
        let plan = plan_cores(&["platform=0-1", "gateway=3"], 1).unwrap();
        let list_node_cores = |kind| list_cores(&plan.get_node_cores(kind));
        assert_eq!(list_node_cores(NodeKind::Controller), [0, 1]);
        assert_eq!(list_node_cores(NodeKind::Gateway), [3]);
        assert_eq!(list_node_cores(NodeKind::ClaimsServer), [2, 4]);
        assert_eq!(list_cores(&plan.get_generator_cores()), [2, 4]);
        assert_eq!(plan.reserved_cores, [5]);
    }

    #[test]
    fn impossible_assignments_are_refused() {
        for (assignment, expected) in [
            ("platform=0-5", "left for the generator"),
            ("log=6", "only the cores"),
        ] {
            let message = plan_cores(&[assignment], 0).err().unwrap().to_string();
            assert!(message.contains(expected), "{message}");
        }
        for text in ["log", "logs=1", "log=", "log=3-1"] {
            assert!(text.parse::<CoreAssignment>().is_err(), "{text}");
        }
    }
}
