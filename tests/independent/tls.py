"""Mutual TLS with the output of `kiln cluster certificates`."""

import contextlib
import socket
import ssl
from pathlib import Path

import node_pb2
from history import Address


def create_context(directory: Path | None, is_server: bool = False) -> ssl.SSLContext | None:
    """Return a context with the certificates in `directory`, or None for a plaintext cluster."""
    if directory is None:
        return None
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    # Every node has the same certificate, so its name identifies no host.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(directory / "ca.pem")
    context.load_cert_chain(directory / "node.pem", directory / "node.key")
    return context


def is_status_served(address: Address, context: ssl.SSLContext | None) -> bool:
    """Return whether the node at `address` answers a status request sent with `context`."""
    hello = node_pb2.Hello(
        protocol_version=1,
        service=node_pb2.SERVICE_STATUS,
        name="independent",
        role=node_pb2.ROLE_CLIENT,
        zone=0,
    ).SerializeToString()
    connection = socket.create_connection(address, timeout=10)
    with (
        contextlib.suppress(OSError),
        context.wrap_socket(connection) if context else connection as stream,
    ):
        stream.sendall(len(hello).to_bytes(4, "little") + hello)
        # A NodeStatus has the node's address, and a TLS alert does not.
        return address[0].encode() in stream.recv(4096)
    return False


def list_accepted_credentials(
    address: Address, directory: Path, other_directory: Path
) -> list[str]:
    """`directory` has the cluster's certificates, and `other_directory` another cluster's."""
    foreign_context = create_context(other_directory)
    assert foreign_context is not None
    foreign_context.load_verify_locations(directory / "ca.pem")
    anonymous_context = ssl.create_default_context(cafile=directory / "ca.pem")
    anonymous_context.check_hostname = False
    contexts = {
        "cluster certificate": create_context(directory),
        "foreign certificate": foreign_context,
        "no certificate": anonymous_context,
        "plaintext": None,
    }
    return [name for name, context in contexts.items() if is_status_served(address, context)]
