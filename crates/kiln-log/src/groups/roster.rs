//! Tells writers, which do not read the archive, which groups have retired.

use kiln_archive::GroupTable;

use super::FIRST_POOL_GROUP;
use crate::wire::GroupRoster;

impl GroupRoster {
    pub fn from_table(table: &GroupTable) -> Self {
        Self {
            last_number: table.last_number,
            numbers: table.groups.iter().map(|group| group.number).collect(),
        }
    }

    pub fn has_retired(&self, number: u32) -> bool {
        (FIRST_POOL_GROUP.into()..=self.last_number).contains(&number)
            && !self.numbers.contains(&number)
    }

    /// A retirement is final, so `other` may be older or newer.
    pub fn merge(&mut self, other: &Self) {
        self.numbers.retain(|&number| !other.has_retired(number));
        (self.numbers).extend(
            other
                .numbers
                .iter()
                .filter(|&&number| number > self.last_number),
        );
        self.last_number = self.last_number.max(other.last_number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rosters_merge_in_either_order() {
        let build_roster = |last_number, numbers: &[u32]| GroupRoster {
            last_number,
            numbers: numbers.to_vec(),
        };
        let (older, newer) = (
            build_roster(1026, &[1025, 1026]),
            build_roster(1028, &[1026, 1028]),
        );
        for (mut first, second) in [(older.clone(), &newer), (newer.clone(), &older)] {
            first.merge(second);
            let retired = Vec::from_iter((0..2000).filter(|&number| first.has_retired(number)));
            assert_eq!(retired, [1024, 1025, 1027]);
        }
    }
}
