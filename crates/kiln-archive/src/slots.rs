//! Which machine owns each log slot, and which log groups may hold calls.

use std::collections::BTreeMap;

use kiln_protocol::ZONE_COUNT;
use object_store::path::Path;

use crate::envelope::encode_envelope;
use crate::error::allow_missing;
use crate::{Archive, Error};

pub(crate) const SLOTS: &str = "slots";
pub(crate) const ACTIVE_SLOTS: &str = "active";
/// A running replica activates its slot several times within this period.
const ACTIVE_TIMEOUT_MS: u64 = 60_000;
const RENEWAL_POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(250);

/// The machine that runs a log replica. It replaces the owners with lower generations.
#[derive(Clone, PartialEq, Eq, Hash, prost::Message)]
pub struct SlotOwner {
    /// 1 for a slot's first machine; 0 if it has none.
    #[prost(uint32, tag = 1)]
    pub generation: u32,
    /// `ADDRESS on HOST_NAME`. Empty if the stored entry is damaged.
    #[prost(string, tag = 2)]
    pub machine: String,
}

impl SlotOwner {
    /// Returns the address of the machine's replica.
    pub fn get_address(&self) -> Option<&str> {
        self.machine.split_once(' ').map(|(address, _)| address)
    }
}

impl Archive {
    /// Returns the latest owner of a slot.
    pub fn read_slot_owner(&self, group: u16, slot: u8) -> Result<SlotOwner, Error> {
        let names = self.list_names(&format!("{SLOTS}/{group}-{slot}").into())?;
        let Some(generation) = names.filter_map(|name| name.parse().ok()).max() else {
            return Ok(SlotOwner::default());
        };
        match self.read_message(&build_owner_path(group, slot, generation)) {
            Err(Error::Corrupt { .. }) => Ok(SlotOwner {
                generation,
                ..Default::default()
            }),
            result => result,
        }
    }

    /// Returns whether `machine` owned the slot before `owner`, which has been running lately.
    pub fn has_running_successor(
        &self,
        group: u16,
        slot: u8,
        machine: &str,
        owner: &SlotOwner,
    ) -> Result<bool, Error> {
        let mut was_owner = false;
        for generation in (1..owner.generation).filter(|_| owner.machine != machine) {
            match self.read_message::<SlotOwner>(&build_owner_path(group, slot, generation)) {
                Err(error) if error.is_data_loss() => {}
                earlier => was_owner |= earlier?.machine == machine,
            }
        }
        if !was_owner {
            return Ok(false);
        }
        let renewed_ms = allow_missing(self.get_modified_unix_ms(&build_active_path(group, slot)))?;
        let now_ms = self.generate_id().unix_ms();
        Ok(renewed_ms.is_some_and(|renewed_ms| now_ms < renewed_ms + ACTIVE_TIMEOUT_MS))
    }

    /// If `machine` seems to have a running successor, waits until that renews its entry or the entry expires.
    pub fn wait_for_successor_renewal(
        &self,
        group: u16,
        slot: u8,
        machine: &str,
    ) -> Result<(), Error> {
        let owner = self.read_slot_owner(group, slot)?;
        let read_renewal_ms =
            || allow_missing(self.get_modified_unix_ms(&build_active_path(group, slot)));
        let first_ms = read_renewal_ms()?;
        while self.has_running_successor(group, slot, machine, &owner)?
            && read_renewal_ms()? == first_ms
        {
            std::thread::sleep(RENEWAL_POLL_INTERVAL);
        }
        Ok(())
    }

    /// Stores `owner` unless its generation is taken.
    pub fn put_slot_owner(&self, group: u16, slot: u8, owner: &SlotOwner) -> Result<(), Error> {
        let path = build_owner_path(group, slot, owner.generation);
        self.put_if_absent(&path, encode_envelope(owner).into())
            .map(drop)
    }

    /// Records that a replica may hold calls. From then on this handle names packs by the store's
    /// clock, so that erasure and retention find them whatever the local clock says.
    pub fn activate_slot(&self, group: u16, slot: u8) -> Result<(), Error> {
        self.put_timed_marker(&build_active_path(group, slot))
    }

    /// Makes this handle name packs by the store's clock, as [`Self::activate_slot`] does.
    pub fn synchronize_clock(&self) -> Result<(), Error> {
        self.put_timed_marker(&format!("{ACTIVE_SLOTS}/clock").into())
    }

    fn put_timed_marker(&self, path: &Path) -> Result<(), Error> {
        self.calibrate_clock(|| {
            self.put_object(path, encode_envelope(&()).into())?;
            self.get_modified_unix_ms(path)
        })
    }

    /// Returns whether the slot's replica may hold calls.
    pub fn is_slot_active(&self, group: u16, slot: u8) -> Result<bool, Error> {
        Ok(allow_missing(self.get_modified_unix_ms(&build_active_path(group, slot)))?.is_some())
    }

    /// Records that a replica has stopped without calls.
    pub fn deactivate_slot(&self, group: u16, slot: u8) -> Result<(), Error> {
        self.delete_object(&build_active_path(group, slot))
    }

    /// Returns the log groups that may hold acknowledged calls, which are on two replicas.
    pub fn list_active_groups(&self) -> Result<Vec<u16>, Error> {
        let mut slot_counts = BTreeMap::<u16, u32>::new();
        let names = self.list_names(&ACTIVE_SLOTS.into())?;
        for group in names.filter_map(|name| name.split_once('-')?.0.parse().ok()) {
            *slot_counts.entry(group).or_default() += 1;
        }
        slot_counts.retain(|_, slot_count| *slot_count > ZONE_COUNT / 2);
        Ok(slot_counts.into_keys().collect())
    }
}

fn build_owner_path(group: u16, slot: u8, generation: u32) -> Path {
    format!("{SLOTS}/{group}-{slot}/{generation}").into()
}

fn build_active_path(group: u16, slot: u8) -> Path {
    format!("{ACTIVE_SLOTS}/{group}-{slot}").into()
}
