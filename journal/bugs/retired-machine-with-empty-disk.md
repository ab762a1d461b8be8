# A retired machine with an emptied disk took its slot back

Found by the project's own journal. It displaced the machine that had replaced it.

## Cause
An empty disk always claimed the next generation.

## Fix
An earlier owner of the slot retires again if the present one has renewed its entry within a minute. Two machines with
one address and one host name are still not told apart.

## Cost
To move a slot back, stop its owner and wait a minute.

## Test
`replaced_machine_is_retired_and_an_old_disk_is_not`.
