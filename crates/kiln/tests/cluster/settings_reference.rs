//! `deploy/reference.toml` states the defaults that the code has.

use std::fmt::Debug;

use serde::de::DeserializeOwned;
use toml::Table;

const REFERENCE: &str = include_str!("../../../../deploy/reference.toml");

fn assert_section_has_defaults<T: Debug + Default + DeserializeOwned>(section_name: &str) {
    let mut reference: Table = REFERENCE.parse().unwrap();
    let section: T = reference.remove(section_name).unwrap().try_into().unwrap();
    assert_eq!(format!("{section:?}"), format!("{:?}", T::default()));
}

#[test]
fn reference_values_equal_the_defaults() {
    assert_section_has_defaults::<kiln_admin::Settings>("console");
    assert_section_has_defaults::<kiln_claims::system::Behavior>("claims_server");
    assert_section_has_defaults::<kiln_controller::Settings>("controller");
    assert_section_has_defaults::<kiln_gateway::OverflowSettings>("overflow");
    assert_section_has_defaults::<kiln_gateway::Settings>("gateway");
    assert_section_has_defaults::<kiln_log::Settings>("log");
    assert_section_has_defaults::<kiln_worker::Settings>("worker");
}
