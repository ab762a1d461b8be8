//! Real gateways on loopback sockets, between a scripted carrier and a scripted controller.

mod backlog;
mod cluster;
mod controller;
mod drain;
mod overflow;
mod packet_paths;
mod playout;
mod redundancy;
mod sip;
mod sip_carrier;
mod sip_peers;
mod sip_requests;
mod twilio;
mod twilio_retries;
