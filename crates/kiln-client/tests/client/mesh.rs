//! Several clients that share the controllers.

use kiln_client::Client;

use crate::harness::Harness;

/// Opens `call_count` calls in 200 rounds, equally from clients in `zones`, on 24 controllers that
/// have half as much room again. Returns the calls of each client on each controller.
fn place_calls(zones: &[u32], call_count: usize) -> Vec<Vec<usize>> {
    let mut clients: Vec<_> = (0..zones.len() as u64)
        .map(|seed| Harness::connect(24, call_count, Client::new(Default::default(), seed)))
        .collect();
    let list_counts = |harness: &Harness| {
        Vec::from_iter((harness.controllers.iter()).map(|controller| controller.streams.len()))
    };
    for round in 1..=200 {
        let totals = sum_by_controller(&Vec::from_iter(clients.iter().map(list_counts)));
        for (harness, zone) in clients.iter_mut().zip(zones) {
            for (controller, total) in harness.controllers.iter_mut().zip(&totals) {
                controller.limit = Some((call_count / 16) as u32);
                controller.foreign_call_count = (total - controller.streams.len()) as u32;
            }
            harness.advance_ms(1);
            while harness.client.call_count() < call_count * round / 200 / zones.len() {
                harness.client.open_call(harness.now, "+15550100", *zone);
            }
            harness.advance_ms(1);
        }
    }
    clients.iter().map(list_counts).collect()
}

fn sum_by_controller(counts: &[Vec<usize>]) -> Vec<usize> {
    Vec::from_iter((0..24).map(|index| counts.iter().map(|row| row[index]).sum()))
}

#[test]
fn controllers_are_evenly_loaded_by_few_clients_each_and_mostly_from_their_zone() {
    let uneven_zones = [[0; 40].as_slice(), &[1; 24], &[2; 24]].concat();
    for (zones, min_local_percentage) in [(uneven_zones, 85), (vec![0, 1, 2], 95), (vec![0], 33)] {
        let counts = place_calls(&zones, 39_600);
        let totals = sum_by_controller(&counts);
        assert!(
            totals.iter().all(|total| (1400..1900).contains(total)),
            "{totals:?}"
        );
        let client_counts =
            Vec::from_iter((0..24).map(|index| counts.iter().filter(|row| row[index] > 0).count()));
        let local_count: usize = (counts.iter().zip(&zones))
            .flat_map(|(row, zone)| row.iter().skip(*zone as usize).step_by(3))
            .sum();
        assert!(
            client_counts.iter().sum::<usize>() <= 24 * 16,
            "{client_counts:?}"
        );
        assert!(local_count / 396 >= min_local_percentage, "{local_count}");
    }
}

#[test]
fn emptiest_controller_gets_no_new_call_while_its_calls_ring_and_another_answers() {
    for (ringing_count, expected_counts) in [(0, [20, 0]), (1, [0, 20]), (2, [20, 0])] {
        let mut harness = Harness::with_settings(2, 1000, Default::default());
        for (index, controller) in harness.controllers.iter_mut().enumerate() {
            (controller.limit, controller.foreign_call_count) = (Some(1000), 500 * index as u32);
            controller.is_ringing = index < ringing_count;
        }
        harness.advance_ms(100);
        harness.open_calls(20);
        let counts = [0, 1].map(|index| harness.controllers[index].streams.len());
        assert_eq!(counts, expected_counts);
    }
}
