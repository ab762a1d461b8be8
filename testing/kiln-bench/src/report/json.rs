//! The JSON report. `docs/benchmarking.md` defines the main figures.
//!
//! Shares are from 0 to 1. An infinite or unmeasured value is `null`. Each `_ms` object has `p50`, `p90`, `p99`, `p999`, `max`, `count` and the `mean` of the finite values.
//!
//! | Object | Content |
//! |---|---|
//! | `run`, `valid`, `invalid_reasons` | What was run, with each trunk's fixed delay |
//! | `progress_failures` | Missed requirements: no dropped call; at most 0.1% of turns unanswered, apart from `shed_turns`; replies of 14 words on average; and, without faults or overload, 98% of the target concurrency, at most 0.1% of calls refused and 98% of approved payouts paid |
//! | `calls` | `offered`, `admitted`, `refused`, `dropped`, `shed`, `shed_turns` (answered within 10 s, but only by the apology), `mean_concurrent`, `silence_timeouts`, `redials`, `resumes`, and `trunk_failures`, which are not counted as dropped |
//! | `voice_to_voice_ms` | Also `worst_window_p90`, over 10 s windows |
//! | `voice_to_voice_shortage_ms` | Of the calls that continue, from 10 s into a fault with a `capacity_share` below 1 to its end |
//! | `voice_to_voice_fault_ms`, `frame_ack_fault_ms` | The same in fault windows |
//! | `voice_to_voice_free_speech_ms`, `free_speech_turns` | Voice-to-voice time and turn rates without dictated numbers and short answers, which flatter both |
//! | `people` | `count`, `served`, and `settled_rate`: the share admitted or promised a callback within three attempts, without those still trying at the end. `callbacks_promised`, `_rung`, `_served` and `_unexpected`. In `calls`, an overflow counts as refused, and as admitted too if it ends so |
//! | `overflow` | `queue_wait_ms`, `callback_wait_ms`, and `callback_overtaking_ms`: at each first ring, how much older the oldest promise is that has not rung |
//! | `carrier_limit` | The `requests` and those `throttled`. `move_ms` is from a wave's first request to each call's accepted one, and `least_move_ms` is what the limit allows |
//! | `answer_ms`, `barge_in_silence_ms`, `dead_air_ms`, `frame_ack_ms`, `failover_ms`, `leg_outage_ms` | See the definitions |
//! | `failover_dead_air_ms` | Dead air of the exchanges in which a call changed controller or gateway |
//! | `dead_air_after_fault_ms` | The same, without the silences that ended before the fault began |
//! | `admission_ms`, `refusal_ms`, `generator_lateness_ms` | From dialling to the outcome; from a frame's due time to its sending |
//! | `turns` | `count`, `cut_off_rate`, `early_start_rate`, `overlap_rate`, `repeat_rate`, `consent_repeat_rate`, `stutter_rate`, `filler_rate`, `unanswered_rate` |
//! | `by_caller_type`, `by_trunk`, `by_tool_use`, `by_period` | Turn rates and latencies for each group |
//! | `speech` | Shares of pauses, the barge-in rate and the mean words in a reply |
//! | `payouts` | `approved` (and not withdrawn), `paid`, `withdrawn`, `withdrawn_late`, `parked` and `retrying`. `approved` includes `unfinished` (the call ended during the approval) and `parked_at_run_end` |
//! | `speculation` | `attempts`, `miss_rate`, `aborts_per_s` (`reasoning` and `tts` requests), `dead_work_share` |
//! | `processes`, `cpu_cores` | By role. `generator` includes the check and the fault proxy; `generator_callers` is the callers alone |
//! | `peak_memory_mib` | Resident memory by role, on a local cluster. It leaves out the program's code, which the processes share |
//! | `stage_usage_per_turn` | By stage: `requests` sent to workers, the `duplicates` (hedges and resends) among them, and `slot_ms` |
//! | `stage_utilization`, `node_counters` | Busy share of each stage's slots; the nodes' counters by role |
//! | `checked`, `violations`, `violation_examples` | What the check covered and found |
//! | `excused` | The uses of each exemption, and `frames_lost`: frames that only a failed gateway got |
//! | `example_calls`, `unpaid_examples` | Call ids by anomaly; what followed approvals that were not paid |
//! | `faults` | `scheduled`, `applied`, and `declared` by `--fault-window` |
//! | `stop_to_silence_ms` | From a controller's decision to stop audio that was playing, to its last frame at the edge |
//! | `moved_calls` | The calls that changed `controller`, `gateway` or either (`count`, `rate`), for any reason, by their logs |
//! | `log_bytes_per_call_second` | `journal` bytes of all replicas, and the `checkpoints` among them |
//! | `turn_phases_ms`, `host_usage`, `recovery` | Where the time goes |
//! | `stutter_floor`, `all_generators` | See several machines |
//! | `random_pause_ms` | The measured length of each thread's random pauses |
//! | `runs` | For each seed: headline figures, and latency, concurrency, the calls' mean age, CPU, journal bytes, memory, descriptors and disk every 10 s. `packet_deficits` has, for each gateway host, the packets sent to it less those that arrived |
//!
//! # Where the time goes
//!
//! `turn_phases_ms` has the mean time from the caller's last word to each event, for the `typical` turn (ranks 45 to 55%), `p90` (88 to 92%)
//! and the `slowest_percent`. The events are `final_transcript`, `first_words`, `first_audio`, the turn policy's `wait_end`, and the audio `sent` and
//! `heard`. All but the last come from the log, in frames of 20 ms. `set_by_wait_share` is the share of turns whose audio was ready before the wait ended.
//!
//! `host_usage` has the `p50`, `p90` and `max` of each role's hosts, in `steady` periods and `fault` windows. Machines without nodes are `other`.
//!
//! | Figure | Meaning |
//! |---|---|
//! | `computing`, `kernel`, `waiting_for_core` | The role's user time, system time (mostly sockets) and time in run queues, in cores. For the rest of the time it waits for input |
//! | `written_mb_per_s` | What it writes to disk |
//! | `machine_busy`, `machine_stolen`, `machine_disk_busy` | Shares of the whole machine's cores, and of the time of the data directory's device |
//! | `machine_packets_per_s` | Packets sent and received on every interface but the loopback |
//!
//! `recovery` has the `duration_s` until half, 90% and all nodes had finished each phase of each fault, to 0.5 s. For the last node it adds the calls that it took and its machine's load.
//!
//! | Phase | Ends when |
//! |---|---|
//! | `ROLE_has_its_calls` | A surviving gateway or controller has 95% of the calls that it takes over during the fault |
//! | `gateway_frames_acknowledged_in_time` | For the rest of the fault, at most 1% of a surviving gateway's frames wait over 300 ms for their acknowledgement |
//! | `ROLE_ready_again` | A target answers, is ready and has recovered its calls. This counts from the fault's end |
//!
//! # Further definitions
//!
//! | Figure | Meaning |
//! |---|---|
//! | Overlap | Agent audio starts during a caller's word |
//! | Stutter | Over 60 ms of silence inside a reply's segment, unless the caller made a sound or the line lost a caller frame during it or in the 100 ms before |
//! | Repeat | The agent asks for a turn again. For an approval, that counts in `consent_repeat_rate` instead |
//! | Filler | A fixed prompt precedes the reply |
//! | Barge-in to silence | The start of the caller's first frame to the end of the agent's last |
//! | Frame acknowledgement | From when a frame is due at the platform's edge to its acknowledgement |
//! | Leg outage | The start of a fault to each new carrier leg. On SIP, `silent_leg_outage_ms` counts only those whose old gateway had sent no RTP for 200 ms, and from its last packet if that followed the start. A planned move late in a fault is long only in the first figure |
//! | Shed call | In a fault with a `target_share`, or a `capacity_share` below 1, the caller hears the gateway's apology within 3 s of the fault or of the agent's last sound, or in her first pause of 4.5 s after those. A native call needs only its client's event. Otherwise the call is dropped |
//! | Dropped call | The platform loses, ends or transfers an admitted call unasked, or the caller hangs up after dead air. An ending is asked for by a goodbye, by her agreement to a later payment, or by her withdrawal of an approval, if the agent's reply to it announces a transfer |
//! | Dead work | The share of busy `reasoning` and `tts` slot time spent on attempts that were already invalid |
//!
//! Acknowledgement times and the generator's lateness are rounded up to 0.1 ms. Over `twilio` and `sip`, the gateways measure acknowledgement and failover times in coarse buckets, and the report gives each bucket's upper bound. Their failover times also cover calls that moved outside a fault window.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::measurements::Totals;
use super::merged::{Report, divide_counts};
use super::run::RunTotals;
use crate::histogram::LatencyHistogram;
use crate::metrics::{Merge, Metrics, TurnMetrics, WINDOW};

impl Report {
    /// Builds the JSON report. An infinite or unmeasured value is `null`.
    pub fn to_json(&self) -> Value {
        let Totals {
            callers, cluster, ..
        } = &self.totals;
        let all_turns = callers.get_all_turns();
        let [frame_ack, failover] = self.get_client_histograms();
        let describe_split = |split: &BTreeMap<String, TurnMetrics>| {
            split
                .iter()
                .map(|(name, turns)| (name, describe_group(turns)))
                .collect::<Value>()
        };
        let mut report = json!({
            "run": self.description,
            "valid": self.problems.is_empty(),
            "invalid_reasons": self.problems,
            "progress_failures": self.list_progress_failures(),
            "processes": self.description.processes,
            "cpu_cores": self.describe_cpu(),
            "peak_memory_mib": self.describe_memory(),
            "voice_to_voice_shortage_ms": describe_latency(&callers.shortage_turns),
            "voice_to_voice_fault_ms": describe_latency(&callers.fault_turns.voice_to_voice),
            "voice_to_voice_free_speech_ms": describe_latency(&callers.free_speech_turns.voice_to_voice),
            "free_speech_turns": describe_turns(&callers.free_speech_turns),
            "answer_ms": describe_latency(&callers.steady_turns.answer),
            "frame_ack_ms": describe_latency(frame_ack),
            "frame_ack_fault_ms": describe_latency(&callers.frame_ack_fault),
            "failover_ms": describe_latency(failover),
            "failover_dead_air_ms": describe_latency(&callers.failover_dead_air),
            "dead_air_after_fault_ms": describe_latency(&callers.dead_air_after_fault),
            "leg_outage_ms": describe_latency(&callers.leg_outage),
            "silent_leg_outage_ms": describe_latency(&callers.silent_leg_outage),
            "admission_ms": describe_latency(&callers.admission),
            "refusal_ms": describe_latency(&callers.refusal),
            "payouts": self.totals.payouts,
            "speculation": self.describe_speculation(),
            "stage_usage_per_turn": self.describe_stage_usage(),
            "checked": self.totals.checked,
            "excused": self.totals.excused,
            "violations": self.totals.violations,
            "violation_examples": self.violation_examples,
            "unpaid_examples": self.unpaid_examples,
            "example_calls": self.totals.examples,
            "node_counters": cluster.counters,
        });
        if let Value::Object(fields) = describe_callers(callers, self.get_measured_s()) {
            fields
                .into_iter()
                .for_each(|(key, value)| report[key] = value);
        }
        report["faults"] = json!({"scheduled": self.totals.faults_scheduled, "applied": self.totals.faults_applied, "declared": self.totals.faults_declared});
        let people = &callers.people;
        report["people"] = json!(people.counts);
        let decided_count = people.counts.settled + people.counts.unsettled;
        report["people"]["settled_rate"] =
            json!(divide_counts(people.counts.settled, decided_count));
        let histories = people.histories.iter().filter(|(_, count)| **count > 0);
        report["people_by_history"] = json!(BTreeMap::from_iter(histories));
        report["overflow"] = json!({
            "queue_wait_ms": describe_latency(&people.queue_wait),
            "callback_wait_ms": describe_latency(&people.callback_wait),
            "callback_overtaking_ms": describe_latency(&people.callback_overtaking),
        });
        let moves = &self.totals.carrier_moves;
        report["carrier_limit"] = json!({
            "requests": moves.request_count,
            "throttled": moves.throttled_count,
            "move_ms": describe_latency(&moves.accepted),
            "least_move_ms": describe_latency(&moves.least),
        });
        report["random_pause_ms"] = describe_latency(&self.totals.random_pauses);
        let pause_count = all_turns.sentence_pauses + all_turns.mid_sentence_pauses;
        report["speech"] = json!({
            "between_sentence_pause_share": divide_counts(all_turns.sentence_pauses, pause_count),
            "mid_sentence_pause_share": divide_counts(all_turns.mid_sentence_pauses, pause_count),
            "mean_reply_words": divide_counts(all_turns.reply_words, all_turns.complete_replies),
            "barge_in_rate": divide_counts(all_turns.barge_in_silence.get_count(), all_turns.count),
        });
        report["stage_utilization"] = cluster
            .stages
            .iter()
            .map(|(name, stage)| (name, stage.busy_us as f64 / 1e6 / stage.slot_s))
            .collect();
        report["by_period"] = json!({
            "warm_up": describe_group(&callers.warm_up_turns),
            "fault": describe_group(&callers.fault_turns),
            "whole_run": describe_group(&all_turns),
        });
        report["by_caller_type"] = describe_split(&callers.by_caller_type);
        report["by_trunk"] = describe_split(&callers.by_trunk);
        report["by_tool_use"] = describe_split(&callers.by_tool_use);
        report["stop_to_silence_ms"] = describe_latency(&self.totals.stop_to_silence);
        report["turn_phases_ms"] = self.totals.turn_phases.describe_groups();
        report["host_usage"] = self.describe_usage();
        report["recovery"] = self.describe_recoveries();
        report["stutter_floor"] = self.describe_stutter_floor();
        report["moved_calls"] = self.describe_moves();
        report["log_bytes_per_call_second"] = self.describe_log_bytes();
        report["all_generators"] = self.describe_all_generators();
        report["runs"] = self.runs.iter().map(describe_run).collect();
        report
    }

    fn describe_moves(&self) -> Value {
        let get_count = |counts: &BTreeMap<String, u64>, key| counts.get(key).copied().unwrap_or(0);
        let mut moves = json!(self.totals.moved_calls);
        moves["rate"] = json!(divide_counts(
            get_count(&self.totals.moved_calls, "count"),
            get_count(&self.totals.checked, "calls")
        ));
        moves
    }

    fn describe_log_bytes(&self) -> Value {
        let divide_counter = |name| {
            let byte_count = *self.totals.cluster.counters.get("log")?.get(name)?;
            Some(byte_count as f64 / self.totals.callers.calls.connected_s)
        };
        json!({
            "journal": divide_counter("log_journal_bytes"),
            "checkpoints": divide_counter("log_checkpoint_bytes"),
        })
    }

    /// Describes the callers of every generator, if the other figures leave some out.
    fn describe_all_generators(&self) -> Value {
        let excluded: Vec<_> =
            (self.runs.iter().flat_map(|run| &run.excluded_generators)).collect();
        if excluded.is_empty() {
            return Value::Null;
        }
        let mut totals = Totals::default();
        self.runs
            .iter()
            .for_each(|run| totals.merge(&run.all_totals));
        let mut report = describe_callers(&totals.callers, self.get_measured_s());
        report["voice_to_voice_fault_ms"] =
            describe_latency(&totals.callers.fault_turns.voice_to_voice);
        report["excluded"] = json!(excluded);
        report["payouts"] = json!(totals.payouts);
        report["excused"] = json!(totals.excused);
        report["violations"] = json!(totals.violations);
        report
    }

    fn describe_cpu(&self) -> Value {
        let cpu_cores = &self.totals.cluster.cpu_cores;
        let absent_cores = if cpu_cores.is_empty() { f64::NAN } else { 0.0 };
        let roles = ["gateway", "controller", "log", "worker", "generator"]
            .map(|role| (role, absent_cores));
        roles
            .into_iter()
            .chain(
                cpu_cores
                    .iter()
                    .map(|(role, cores)| (role.as_str(), cores / self.runs.len() as f64)),
            )
            .collect()
    }

    fn describe_memory(&self) -> Value {
        let mut peaks = BTreeMap::<&str, u64>::new();
        for (role, sample) in self
            .runs
            .iter()
            .flat_map(|run| &run.series)
            .flat_map(|sample| &sample.roles)
        {
            let peak = peaks.entry(role).or_default();
            *peak = (sample.memory_bytes >> 20).max(*peak);
        }
        json!(peaks)
    }

    /// Divides each stage's requests and slot time by the turns after warm-up.
    fn describe_stage_usage(&self) -> Value {
        let Totals {
            callers, cluster, ..
        } = &self.totals;
        let turn_count = (callers.steady_turns.count + callers.fault_turns.count) as f64;
        let sum_counters = |name: &str, stage: &str| {
            // The pool of a named agent has a further label.
            let prefix = format!("{name}{{stage=\"{stage}\"");
            (cluster.counters.get("controller").into_iter().flatten())
                .filter(|(key, _)| key.starts_with(&prefix))
                .map(|(_, count)| *count)
                .sum::<u64>()
        };
        let describe_stage = |name: &str, busy_us: u64| {
            let duplicate_count = sum_counters("hedges", name) + sum_counters("resends", name);
            json!({
                "requests": (sum_counters("requests", name) + duplicate_count) as f64 / turn_count,
                "duplicates": duplicate_count as f64 / turn_count,
                "slot_ms": busy_us as f64 / 1e3 / turn_count,
            })
        };
        (cluster.stages.iter())
            .map(|(name, stage)| (name, describe_stage(name, stage.busy_us)))
            .collect()
    }

    fn describe_speculation(&self) -> Value {
        let cluster = &self.totals.cluster;
        let get_counter = |name| cluster.counters.get("controller")?.get(name).copied();
        let attempts = get_counter("speculation_attempts");
        let mut stages = cluster.stages.get("reasoning").cloned().unwrap_or_default();
        stages.merge(&cluster.stages.get("tts").cloned().unwrap_or_default());
        json!({
            "attempts": attempts,
            "miss_rate": get_counter("speculation_misses").zip(attempts).map(|(misses, attempts)| divide_counts(misses, attempts)),
            "aborts_per_s": stages.aborts as f64 / self.get_measured_s(),
            "dead_work_share": divide_counts(stages.dead_us, stages.busy_us),
        })
    }
}

/// Builds the part of the report that applies to any server. `measured_s` is the time after warm-up.
pub fn describe_callers(callers: &Metrics, measured_s: f64) -> Value {
    let all_turns = callers.get_all_turns();
    let mut report = json!({
        "calls": callers.calls,
        "voice_to_voice_ms": describe_voice_to_voice(callers),
        "dead_air_ms": describe_latency(&callers.steady_turns.dead_air),
        "barge_in_silence_ms": describe_latency(&callers.steady_turns.barge_in_silence),
        "generator_lateness_ms": describe_latency(&callers.generator_lateness),
        "turns": describe_turns(&callers.steady_turns),
    });
    report["calls"]["mean_concurrent"] = json!(callers.calls.connected_s / measured_s);
    // Unanswered turns count in warm-up and under faults too.
    report["turns"]["unanswered_rate"] =
        json!(divide_counts(all_turns.unanswered, all_turns.count));
    report["turns"]["whole_run_count"] = json!(all_turns.count);
    report
}

fn describe_run(run: &RunTotals) -> Value {
    let callers = &run.totals.callers;
    let latency_series = callers.series.iter().map(|(index, histogram)| {
        let mut window = describe_latency(histogram);
        window["start_s"] = json!(index * WINDOW.as_secs());
        window["stutter_count"] = json!(callers.stutter_series.get(index));
        window
    });
    let outcome_series = callers.people.outcome_series.iter().map(|(index, counts)| {
        let mut window = json!(counts);
        window["start_s"] = json!(index * WINDOW.as_secs());
        window
    });
    json!({
        "seed": run.seed,
        "voice_to_voice_ms": describe_voice_to_voice(callers),
        "turns": describe_turns(&callers.steady_turns),
        "dropped": callers.calls.dropped,
        "violations": run.totals.violations.values().sum::<u64>(),
        "voice_to_voice_series": latency_series.collect::<Value>(),
        "outcome_series": outcome_series.collect::<Value>(),
        "usage_series": run.series,
        "packet_deficits": run.packet_deficits,
    })
}

fn describe_latency(histogram: &LatencyHistogram) -> Value {
    let quantiles = [
        ("p50", 0.5),
        ("p90", 0.9),
        ("p99", 0.99),
        ("p999", 0.999),
        ("max", 1.0),
    ];
    let mut latency: Value = quantiles
        .into_iter()
        .map(|(name, quantile)| (name, histogram.get_quantile_ms(quantile)))
        .collect();
    latency["mean"] = json!(histogram.get_mean_ms());
    latency["count"] = json!(histogram.get_count());
    latency
}

fn describe_voice_to_voice(callers: &Metrics) -> Value {
    let mut latency = describe_latency(&callers.steady_turns.voice_to_voice);
    let window_p90s = callers
        .windows
        .values()
        .map(|window| window.get_quantile_ms(0.9).unwrap_or(f64::INFINITY));
    latency["worst_window_p90"] = json!(window_p90s.reduce(f64::max));
    latency
}

fn describe_turns(turns: &TurnMetrics) -> Value {
    json!({
        "count": turns.count,
        "cut_off_rate": divide_counts(turns.cut_offs, turns.count),
        "early_start_rate": divide_counts(turns.early_starts, turns.count),
        "overlap_rate": divide_counts(turns.overlaps, turns.count),
        "repeat_rate": divide_counts(turns.repeats, turns.exchange_count),
        "consent_repeat_rate": divide_counts(turns.consent_repeats, turns.exchange_count),
        "stutter_rate": divide_counts(turns.stutters, turns.exchange_count),
        "filler_rate": divide_counts(turns.fillers, turns.count),
        "unanswered_rate": divide_counts(turns.unanswered, turns.count),
    })
}

fn describe_group(turns: &TurnMetrics) -> Value {
    json!({
        "turns": describe_turns(turns),
        "voice_to_voice_ms": describe_latency(&turns.voice_to_voice),
        "answer_ms": describe_latency(&turns.answer),
        "barge_in_silence_ms": describe_latency(&turns.barge_in_silence),
        "dead_air_ms": describe_latency(&turns.dead_air),
    })
}
