//! A breadth-first search with an exact bound on the number of steps.
//!
//! Stateright's search queues whole states, and builds a last level that it never checks. This one
//! queues each state's actions and replays them, so memory does not limit the bound.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::OnceLock;

use dashmap::DashSet;
use rayon::prelude::*;
use stateright::Model;
use xxhash_rust::xxh3::Xxh3Default;

pub struct SearchResult<Action> {
    /// The distinct states before the last step.
    pub state_count: usize,
    /// The actions that violate each safety property, or reach each coverage property.
    pub traces: BTreeMap<&'static str, Vec<Action>>,
}

/// Checks every execution of up to `max_step_count` steps from an initial state. It stops after the
/// first number of steps that violates a safety property.
pub fn search_model<M>(model: &M, max_step_count: usize) -> SearchResult<M::Action>
where
    M: Model<State: Clone + Hash + Sync, Action: Clone + Send + Sync> + Sync,
{
    let (initial_states, properties) = (model.init_states(), model.properties());
    let traces = vec![OnceLock::new(); properties.len()];
    let fingerprints = DashSet::new();
    // Returns whether the successors of `state` remain to be searched.
    let visit_state = |state: &M::State, actions: &[M::Action]| {
        for (property, trace) in properties.iter().zip(&traces) {
            if (property.condition)(model, state) != property.expectation.discovery_is_failure() {
                trace.get_or_init(|| actions.to_vec());
            }
        }
        actions.len() < max_step_count && fingerprints.insert(compute_fingerprint(state))
    };
    let list_successors = |(initial_index, actions): (usize, Vec<M::Action>)| {
        let state = (actions.iter())
            .try_fold(initial_states[initial_index].clone(), |state, action| {
                model.next_state(&state, action.clone())
            })
            .expect("`next_state` is deterministic");
        let mut next_actions = Vec::new();
        model.actions(&state, &mut next_actions);
        next_actions.into_iter().filter_map(move |action| {
            let next_state = model.next_state(&state, action.clone())?;
            let actions = [&actions[..], &[action]].concat();
            visit_state(&next_state, &actions).then_some((initial_index, actions))
        })
    };
    let has_violation = || {
        (properties.iter().zip(&traces)).any(|(property, trace)| {
            property.expectation.discovery_is_failure() && trace.get().is_some()
        })
    };
    let mut level: Vec<_> = (0..initial_states.len())
        .filter(|index| visit_state(&initial_states[*index], &[]))
        .map(|index| (index, Vec::new()))
        .collect();
    while !level.is_empty() && !has_violation() {
        level = level
            .into_par_iter()
            .flat_map_iter(list_successors)
            .collect();
    }
    SearchResult {
        state_count: fingerprints.len(),
        traces: (properties.iter().zip(traces))
            .filter_map(|(property, trace)| Some((property.name, trace.into_inner()?)))
            .collect(),
    }
}

fn compute_fingerprint(state: &impl Hash) -> u64 {
    let mut hasher = Xxh3Default::new();
    state.hash(&mut hasher);
    hasher.digest()
}
