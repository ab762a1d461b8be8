"""The gateways that a fault has cut from the carrier, shared with the caller processes."""

import ctypes

# By zone, each of which has one gateway.
partition_flags: "ctypes.Array[ctypes.c_bool]" = (ctypes.c_bool * 3)()


def attach_partition_flags(flags: "ctypes.Array[ctypes.c_bool]") -> None:
    global partition_flags
    partition_flags = flags


def is_partitioned(host: str) -> bool:
    """The last number of a gateway's address is its zone plus 1."""
    return bool(partition_flags[int(host.rpartition(".")[2]) - 1])
