# A reload ignored a changed port, address or zone

Found by an independent test of the operator's tools, by a model. After a change of `first_port`, `cluster reload`
exited 0 and restarted nothing, and the nodes were unreachable.

## Cause
The startup digest omitted all of `[[host]]`.

## Fix
Each node records its address and zone, and restarts if they change, as tool workers do for the claims server's
address. A reload is refused if a node's new port is taken, as when `log_groups` is reordered, or if a replica would
change its zone, which is its slot.

## Cost
The first reload after an upgrade restarts the nodes that the old release started.

## Test
`reload_moves_the_nodes_of_a_host_whose_address_changed` and
`reload_waits_for_added_nodes_and_refuses_to_move_a_log_replica_onto_another`.
