//! The output of `kiln cluster status` and `kiln cluster up`.

use std::process::ExitCode;

use anyhow::Result;
use kiln_cluster::{
    Capacity, Cluster, ClusterStatus, NodeKind, Port, count_failed_calls, count_shed_calls,
};
use kiln_protocol::node::{Problem, Role, Stage};

pub(super) fn print_status(
    cluster: &Cluster,
    host: Option<&str>,
    as_json: bool,
) -> Result<ExitCode> {
    let status = cluster.fetch_status()?;
    let nodes = cluster.list_host_nodes(host).into_iter();
    let nodes: Vec<_> = nodes
        .filter(|node| !cluster.is_standby(node))
        .map(|node| (node, status.get_ready_process_id(node).is_some()))
        .collect();
    let hosts = Vec::from_iter(
        cluster
            .config
            .topology
            .hosts
            .iter()
            .filter_map(|host| Some((host, host.get_record()?))),
    );
    let is_ready =
        (!nodes.is_empty() || host.is_some()) && nodes.iter().all(|(_, is_ready)| *is_ready);
    let mut problems = status.list_problems();
    let topology = &cluster.config.topology;
    let lacks_controllers = host.is_none() && cluster.config.compute_rating() == 0;
    if lacks_controllers && !topology.hosts.is_empty() {
        problems.push(Problem {
            kind: "no_capacity".to_owned(),
            subject: "cluster".to_owned(),
            detail: "no running host has a controller, so every call is refused; start a host of a pool in each zone".to_owned(),
        });
    }
    let is_ready = is_ready && !lacks_controllers;
    let capacity = Capacity::from_status(&cluster.nodes, &status);
    if as_json {
        let hosts = serde_json::Map::from_iter(hosts.iter().map(|(host, record)| {
            let fields = serde_json::json!({
                "pool": record.pool,
                "zone": host.zone,
                "address": host.address,
                "state": record.state().get_name(),
                "calls": record.rated_call_count,
            });
            (host.name.clone(), fields)
        }));
        println!(
            "{:#}",
            serde_json::json!({ "is_ready": is_ready, "calls": cluster.config.compute_rating(), "hosts": hosts, "members": status.members, "failures": status.failures, "problems": problems, "capacity": capacity })
        );
    } else if hosts.is_empty()
        && !cluster.config.settings.pools.is_empty()
        && status.members.is_empty()
        && status.failures.is_empty()
    {
        println!("No host of the cluster is running.");
    } else {
        if !hosts.is_empty() {
            println!(
                "{:<26} {:<5} {:<22} {:<8} POOL",
                "HOST", "ZONE", "SUPERVISOR", "STATE"
            );
            for (host, record) in &hosts {
                let (state, pool) = (
                    record.state().get_name(),
                    record.pool.as_deref().unwrap_or("-"),
                );
                println!(
                    "{:<26} {:<5} {:<22} {state:<8} {pool}",
                    host.name,
                    host.zone,
                    if record.is_listening {
                        host.get_http_address()
                    } else {
                        "-".to_owned()
                    }
                );
            }
            println!("The rating is {} calls.\n", cluster.config.compute_rating());
        }
        println!("{:<26} {:<5} {:<22} STATE", "NODE", "ZONE", "ADDRESS");
        for (node, is_ready) in nodes
            .iter()
            .filter(|(node, _)| node.kind.role() != Role::Worker)
        {
            let state = match status.members.get(&node.name) {
                _ if *is_ready => "ready",
                Some(member) if member.is_draining => "draining",
                Some(_) => "not ready",
                None => "unreachable",
            };
            println!(
                "{:<26} {:<5} {:<22} {state}",
                node.name,
                node.zone,
                node.get_address(Port::Main)
            );
        }
        for stage in Stage::ALL {
            let workers = nodes
                .iter()
                .filter(|(node, _)| node.kind == NodeKind::Worker { stage });
            let ready_count = workers.clone().filter(|(_, is_ready)| *is_ready).count();
            println!(
                "{:<55} {ready_count} of {} ready",
                format!("{} workers", stage.name()),
                workers.count()
            );
        }
        print_capacity(&capacity, &status);
        for (name, reason) in &status.failures {
            println!("{name} is unreachable: {reason}");
        }
        for problem in &problems {
            println!("{}: {}: {}", problem.kind, problem.subject, problem.detail);
        }
    }
    Ok(if is_ready && problems.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn print_capacity(capacity: &Capacity, status: &ClusterStatus) {
    let Some(bottleneck) = capacity.get_bottleneck() else {
        return;
    };
    let format_limit = |limit: Option<u32>| limit.map_or("-".to_owned(), |limit| limit.to_string());
    println!(
        "\n{:<26} {:>6} {:>10} {:>15}",
        "RESOURCE", "USED", "CALL LIMIT", "WITHOUT A ZONE"
    );
    for room in &capacity.resources {
        println!(
            "{:<26} {:>5.0}% {:>10} {:>15}",
            room.name,
            100.0 * room.utilization,
            format_limit(room.limit),
            format_limit(room.limit_without_zone)
        );
    }
    println!(
        "Calls: {} active, {} waiting. Since the nodes started: {} failed, {} shed.",
        capacity.active_calls,
        capacity.waiting_calls,
        status.members.values().map(count_failed_calls).sum::<u64>(),
        status.members.values().map(count_shed_calls).sum::<u64>(),
    );
    println!("The limit is set by {}.", bottleneck.name);
    match &capacity.short_without_zone[..] {
        [] => println!("The load would fit after the loss of a zone."),
        names => println!(
            "After the loss of a zone, the load would exceed the limit of {}.",
            names.join(", ")
        ),
    }
}

pub(super) fn print_endpoints(cluster: &Cluster) {
    let find_node = |kind| cluster.nodes.iter().find(|node| node.kind == kind);
    println!("Cluster file    {}", cluster.config.path.display());
    if let Some(gateway) = find_node(NodeKind::Gateway) {
        println!(
            "Twilio webhook  http://{}/twilio/voice",
            gateway.get_address(Port::Twilio)
        );
        println!(
            "SIP             sip:claims@{}",
            gateway.get_address(Port::Sip)
        );
    }
    if let Some(console) = find_node(NodeKind::Console) {
        println!(
            "Console         http://{} (the token is `console.token` in the cluster file)",
            console.get_address(Port::Main)
        );
    }
}
