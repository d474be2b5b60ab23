"""Opens connections, and verifies the server before the token is sent."""

import hashlib
import hmac
import ipaddress
import re
import secrets
import ssl
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path
from typing import NamedTuple, Protocol, cast

from .errors import UntrustedServerError

CONNECT_TIMEOUT_SECONDS = 10


class Connection(NamedTuple):
    """An open connection to a server that may receive `token`."""

    http: HTTPConnection
    token: str


class Connector(Protocol):
    def open_connection(self) -> Connection: ...


def connect_once(http: HTTPConnection) -> None:
    """Connects, and disables the reconnection that would bypass the verification of the server."""
    http.connect()
    http.auto_open = 0


@dataclass(frozen=True)
class DirectoryConnector:
    """Reads the address for each connection, because a restart may change it."""

    data_directory: Path

    def open_connection(self) -> Connection:
        address, token = ((self.data_directory / name).read_text().strip() for name in ("api-address", "api-token"))
        http = HTTPConnection(address, timeout=CONNECT_TIMEOUT_SECONDS)
        # The address file outlives a crash, so the server must prove that it has the token already.
        nonce = secrets.token_hex(16)
        expected_proof = hmac.new(token.encode(), f"proof {address} {nonce}".encode(), "sha256").hexdigest().encode()
        try:
            connect_once(http)
            http.request("GET", f"/v1/proof?nonce={nonce}")
            if not hmac.compare_digest(http.getresponse().read(len(expected_proof) + 1), expected_proof):
                raise ConnectionError(f"the server at {address} is not the node of {self.data_directory}, so the token was not sent")
        except BaseException:
            http.close()
            raise
        return Connection(http, token)


@dataclass(frozen=True)
class AddressConnector:
    host_and_port: str
    token: str = field(repr=False)
    tls_context: ssl.SSLContext | None
    fingerprint: bytes | None

    def open_connection(self) -> Connection:
        if self.tls_context is None:
            http = HTTPConnection(self.host_and_port, timeout=CONNECT_TIMEOUT_SECONDS)
        else:
            http = HTTPSConnection(self.host_and_port, timeout=CONNECT_TIMEOUT_SECONDS, context=self.tls_context)
        try:
            connect_once(http)
        except ssl.SSLCertVerificationError as error:
            raise UntrustedServerError(f"the certificate of {self.host_and_port} is not trusted; pass the fingerprint that `ceres web` prints there") from error
        if self.fingerprint is not None:
            certificate = cast(ssl.SSLSocket, http.sock).getpeercert(binary_form=True) or b""
            if hashlib.sha256(certificate).digest() != self.fingerprint:
                http.close()
                # The message omits the server's fingerprint, so that nobody pins a copy of it.
                raise UntrustedServerError(f"the fingerprint of {self.host_and_port} is not {self.fingerprint.hex()}, so the token was not sent")
        return Connection(http, self.token)


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def make_address_connector(address: str, token: str, fingerprint: str | None) -> AddressConnector:
    match = re.fullmatch(r"(?:(https?)://)?((\[[^\]]+\]|[^\s/:]+)(?::\d+)?)/?", address)
    if match is None:
        # The message omits the value, which may be a sign-in link with a token.
        raise ValueError("address is malformed; expected HOST:PORT, optionally after http:// or https://")
    scheme, host_and_port, host = match.groups()
    token = token.strip()
    if not re.fullmatch(r"[!-~]+", token):
        raise ValueError("token is malformed; expected the content of a node's api-token file, or a guest token")
    if fingerprint is None:
        if scheme is None and not is_loopback_host(host.strip("[]")):
            raise ValueError(f"address {address!r} is not loopback; pass a fingerprint, or prefix http:// to send the token unencrypted")
        return AddressConnector(host_and_port, token, ssl.create_default_context() if scheme == "https" else None, None)
    digits = re.sub(r"[:\s]", "", fingerprint)
    if not re.fullmatch(r"[0-9a-fA-F]{64}", digits):
        raise ValueError(f"fingerprint is {fingerprint!r}; expected 64 hexadecimal digits")
    if scheme == "http":
        raise ValueError(f"address is {address!r}; a fingerprint needs https")
    # The comparison of the fingerprint replaces the verification of the chain and the name.
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls_context.check_hostname = False
    tls_context.verify_mode = ssl.CERT_NONE
    return AddressConnector(host_and_port, token, tls_context, bytes.fromhex(digits))
