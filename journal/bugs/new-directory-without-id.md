# A new cluster's nodes accepted any cluster with their archive's path

Found by the project's own journal. Nodes that started before the first replica had initialized the directory compared
only paths, for as long as they ran.

## Cause
They read the id once, before it existed.

## Fix
The supervisor, or a node that is started by hand, gives a directory that holds only its marker an id first. Nodes
without the mount still know only the path.

## Cost
None measured.

## Test
`nodes_of_a_new_shared_directory_start_with_its_id` and `node_that_is_started_by_hand_gives_a_new_shared_directory_its_id`.
