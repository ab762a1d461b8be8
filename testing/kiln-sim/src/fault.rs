//! The faults that a scenario can contain.

use std::time::Duration;

use crate::NodeKind;

/// One fault.
#[derive(Clone, Debug)]
pub struct Fault {
    /// The event that `delay` counts from.
    pub trigger: Trigger,
    /// Time from the trigger to the start of the fault.
    pub delay: Duration,
    /// Time until the targets restart, resume or heal.
    pub duration: Duration,
    /// What happens.
    pub action: Action,
    /// The nodes that it happens to.
    pub target: Target,
}

/// An event that starts faults. Each occurrence of a protocol event starts at most one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    /// The start of the simulation.
    Start,
    /// A `reasoning` worker produced a plan with a payout.
    PayoutPlanned,
    /// The claims system received a payout request.
    PayoutRequested,
    /// A replica granted a term.
    TermGranted,
    /// The carrier accepted a re-INVITE.
    ReinviteAccepted,
    /// A replica restarted.
    ReplicaRestarted,
}

/// The nodes of a fault.
#[derive(Clone, Debug)]
pub enum Target {
    /// These nodes.
    Nodes(Vec<NodeKind>),
    /// The controller that owns the most calls when the fault starts.
    BusiestController,
}

/// What a fault does to its targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Ends the process and closes its connections. Unsynced writes are dropped or torn.
    Kill,
    /// The same, but the peers are not told.
    PowerLoss,
    /// Kills a replica and empties its disk.
    WipeDisk,
    /// Kills a replica and restores its disk to an earlier state.
    RollbackDisk,
    /// Kills a replica and inverts a synced byte.
    CorruptDisk,
    /// Asks a gateway, controller or worker to hand over its work and exit, or a replica to stop cleanly.
    Drain,
    /// Stops the process while its input accumulates.
    Pause,
    /// Lets the process run only once in up to 700 ms.
    Starve,
    /// Blocks all traffic between the targets and the other nodes.
    Partition,
    /// Blocks only what the targets send.
    PartitionOutbound,
    /// Blocks only what the targets receive.
    PartitionInbound,
    /// Drops the RTP between a gateway and a SIP carrier, and the carrier's new calls to it.
    PartitionCarrier,
    /// Holds the audio that the carrier sends to a gateway, and delivers it in a burst every 2 s.
    StallCarrier,
    /// Blocks all traffic between the targets and the claims system.
    PartitionClaims,
    /// Delays each message that the targets send by 250 ms.
    SlowLink,
    /// Blocks what the first target sends to the other targets.
    BlockLink,
    /// Delays what the first target sends to the other targets by 700 ms. Only tests use it.
    DelayLink,
    /// Closes the targets' connections and drops the messages in flight.
    ResetConnections,
    /// Delays each of the targets' messages by up to 300 ms, which reorders their connections.
    Delay,
    /// Loses 10% of the targets' packets, each of which waits for a retransmission.
    PacketLoss,
    /// Adds up to 600 ms to each sync of a replica.
    SlowDisk,
    /// Makes a replica unable to create segments.
    FullDisk,
    /// Steps the wall clock by up to an hour either way.
    ClockStep,
    /// Fails a replica's archive requests, half of them after they took effect.
    ArchiveOutage,
    /// Adds 8 s to each request of the claims system.
    ClaimsBrownout,
    /// Leaves a controller the capacity for one call, so that it sheds the others.
    Shortage,
}

impl Action {
    pub(crate) fn damages_disk(self) -> bool {
        matches!(
            self,
            Self::WipeDisk | Self::RollbackDisk | Self::CorruptDisk
        )
    }

    pub(crate) fn ends_process(self) -> bool {
        self.damages_disk() || matches!(self, Self::Kill | Self::PowerLoss)
    }
}

/// The faults in effect, each with its index in the scenario.
#[derive(Default)]
pub(crate) struct ActiveFaults(Vec<(usize, Action, Vec<NodeKind>)>);

impl ActiveFaults {
    pub(crate) fn insert_fault(&mut self, index: usize, action: Action, targets: Vec<NodeKind>) {
        self.0.push((index, action, targets));
    }

    pub(crate) fn remove_fault(&mut self, index: usize) -> Option<(Action, Vec<NodeKind>)> {
        self.0
            .extract_if(.., |fault| fault.0 == index)
            .next()
            .map(|(_, action, targets)| (action, targets))
    }

    pub(crate) fn has_fault(&self, node: NodeKind, action: Action) -> bool {
        self.0
            .iter()
            .any(|fault| fault.1 == action && fault.2.contains(&node))
    }

    pub(crate) fn is_down(&self, node: NodeKind) -> bool {
        self.0
            .iter()
            .any(|(_, action, targets)| action.ends_process() && targets.contains(&node))
    }

    pub(crate) fn is_link_delayed(&self, sender: NodeKind, receiver: NodeKind) -> bool {
        self.0.iter().any(|(_, action, targets)| {
            *action == Action::DelayLink && targets[0] == sender && targets.contains(&receiver)
        })
    }

    pub(crate) fn is_blocked(&self, sender: NodeKind, receiver: NodeKind) -> bool {
        self.0.iter().any(|(_, action, targets)| {
            let (has_sender, has_receiver) =
                (targets.contains(&sender), targets.contains(&receiver));
            match action {
                Action::PowerLoss => has_sender || has_receiver,
                Action::Partition => has_sender != has_receiver,
                Action::PartitionOutbound => has_sender && !has_receiver,
                Action::PartitionInbound => has_receiver && !has_sender,
                Action::PartitionClaims => {
                    (has_sender || has_receiver) && [sender, receiver].contains(&NodeKind::Claims)
                }
                Action::BlockLink => has_receiver && targets[0] == sender,
                _ => false,
            }
        })
    }
}
